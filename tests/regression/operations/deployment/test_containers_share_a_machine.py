"""A node or voter is refused beside another one that runs in another container of its machine."""

import subprocess
from collections.abc import Callable

import pytest

from support.cluster import STRIPELINE
from support.namespace_cluster import NamespaceCluster
from support.monitoring import wait_until_healthy

CONTAINER_COMMAND = [
    "unshare",
    "--pid",
    "--mount",
    "--ipc",
    "--uts",
    "--mount-proc",
    "--kill-child",
]


@pytest.mark.parametrize(
    "role, name, options",
    [("node", "r1n0", []), ("meta", "meta1", ["--map-root-user"])],
    ids=["node", "rootless-voter"],
)
def test_second_process_is_refused(
    start_namespace_cluster: Callable[..., NamespaceCluster],
    role: str,
    name: str,
    options: list[str],
) -> None:
    cluster = start_namespace_cluster()
    cluster.stop(name)
    command = [*CONTAINER_COMMAND, *options, str(STRIPELINE), role, "--name", name]
    command += ["--config", str(cluster.config_path)]

    with cluster.enter_machine(name):
        result = subprocess.run(command, capture_output=True, text=True, timeout=60)
    assert "process in another container" in result.stderr

    config = cluster.config_path.read_text()
    cluster.config_path.write_text(config + "\n[cluster]\ntest_stand_in = true\n")
    with cluster.enter_machine(name), subprocess.Popen(command) as container:
        try:
            wait_until_healthy(cluster, name)
        finally:
            container.kill()
    cluster.config_path.write_text(config)


@pytest.mark.xfail(strict=True, reason="the lab emulates machines in the same way")
def test_second_node_in_a_network_namespace_is_refused(
    start_namespace_cluster: Callable[..., NamespaceCluster]
) -> None:
    cluster = start_namespace_cluster(settings="[cluster]\ntest_stand_in = true")
    cluster.stop("r0n0", "r1n0")
    config = cluster.config_path.read_text()
    cluster.config_path.write_text(config.replace("test_stand_in = true", ""))
    cluster.start("r0n0")

    with cluster.enter_machine("r1n0"):
        result = cluster.run(
            "cluster", "up", "--dir", cluster.directory, "--only=r1n0", check=False
        )

    assert "shares the machine" in result.stderr
