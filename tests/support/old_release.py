"""Builds and runs version 0.1.0, for tests of a rolling upgrade."""

import fcntl
import functools
import itertools
import subprocess
import tempfile
from pathlib import Path

import pytest

from support.cluster import DEFAULT_TIMEOUT_S, REPOSITORY_DIRECTORY, Cluster
from support.processes import restart_processes

OLD_RELEASE_COMMIT = "683996b"


def build_old_release() -> Path:
    """Returns the binary, which only the first caller builds."""
    directory = REPOSITORY_DIRECTORY / "build" / f"release-{OLD_RELEASE_COMMIT}"
    directory.mkdir(parents=True, exist_ok=True)
    binary = directory / "stripeline"
    with open(directory / "lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not binary.exists():
            archive = subprocess.run(
                ["git", "archive", OLD_RELEASE_COMMIT],
                cwd=REPOSITORY_DIRECTORY,
                capture_output=True,
            )
            if archive.returncode != 0:
                pytest.skip(f"this checkout lacks commit={OLD_RELEASE_COMMIT}")
            with tempfile.TemporaryDirectory(dir=directory) as source_directory:
                run_step = functools.partial(subprocess.run, cwd=source_directory, check=True)
                run_step(["tar", "-x"], input=archive.stdout)
                run_step(["cmake", "--preset", "release"])
                run_step(["nice", "cmake", "--build", "build", "--target", "stripeline"])
                Path(source_directory, "build/bin/stripeline").rename(binary)
    return binary


def run_old_binary(binary: Path, cluster: Cluster, *arguments: object) -> None:
    result = subprocess.run(
        [binary, *map(str, arguments)],
        env=cluster.get_environment(),
        capture_output=True,
        text=True,
        timeout=DEFAULT_TIMEOUT_S,
    )
    assert result.returncode == 0, f"stripeline 0.1.0 {arguments}: {result.stderr}"


def start_old_release(binary: Path, cluster: Cluster) -> None:
    run_old_binary(binary, cluster, "cluster", "up", "--dir", cluster.directory)


def upgrade_roles(cluster: Cluster, *roles: str) -> None:
    """Restarts the processes of `roles` with the current binary: nodes by rack, others singly."""
    for role in roles:
        processes = cluster.list_processes(role)
        for _, group in itertools.groupby(processes, lambda entry: entry["rack"] or entry["name"]):
            restart_processes(cluster, *(entry["name"] for entry in group))
