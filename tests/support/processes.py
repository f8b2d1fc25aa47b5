"""Starts and inspects processes that may exit or hang."""

import subprocess
from pathlib import Path

from support.cluster import STRIPELINE, Cluster


def try_start(cluster: Cluster, name: str) -> bool:
    """Starts `name`. Returns true once it is healthy, and false if it exits before."""
    arguments = ("--dir", cluster.directory, "--timeout", "90s", "--only", name)
    result = cluster.run("cluster", "up", *arguments, check=False)
    assert result.returncode == 0 or f"{name} exited" in result.stderr, result.stderr
    return result.returncode == 0


def _read_status(cluster: Cluster, name: str) -> dict[str, str]:
    try:
        lines = Path(f"/proc/{cluster.get_process(name)['pid']}/status").read_text().splitlines()
    except (FileNotFoundError, ProcessLookupError):
        return {}
    return {field: value.strip() for field, _, value in (line.partition(":") for line in lines)}


def is_running(cluster: Cluster, name: str) -> bool:
    """`name` must have been started with `wait`, which records its process ID."""
    return not _read_status(cluster, name).get("State", "Z").startswith("Z")


def get_memory_mib(cluster: Cluster, name: str, field: str) -> int:
    """`field` is one of /proc/PID/status, such as VmRSS."""
    return int(_read_status(cluster, name)[field].split()[0]) // 1024


def run_with_timeout(
    cluster: Cluster, *arguments: object, timeout_s: float
) -> subprocess.CompletedProcess[str]:
    """Runs a client command, which ends with the exit status 124 after `timeout_s`."""
    command = ["timeout", str(timeout_s), str(STRIPELINE), *map(str, arguments)]
    return subprocess.run(command, capture_output=True, text=True, env=cluster.get_environment())


def restart_processes(cluster: Cluster, *names: str) -> None:
    cluster.stop(*names)
    cluster.start(*names)
