"""A command whose standard output cannot be written exits with an error."""

import subprocess

import pytest

from support.cluster import DEFAULT_TIMEOUT_S, STRIPELINE, Cluster


@pytest.mark.parametrize("command", ["key create", "key create --json", "status", "--help"])
def test_full_output_device(module_cluster: Cluster, command: str) -> None:
    with open("/dev/full", "wb") as output:
        result = subprocess.run(
            [STRIPELINE, *command.split()],
            stdout=output,
            stderr=subprocess.PIPE,
            env=module_cluster.get_environment(),
            timeout=DEFAULT_TIMEOUT_S,
        )
    assert result.returncode == 1 and b"standard output failed" in result.stderr
