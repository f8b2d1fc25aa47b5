"""Builds and runs the previous release, for tests of a rolling upgrade."""

import fcntl
import functools
import os
import subprocess
import tempfile
from pathlib import Path

import pytest

from support.cluster import DEFAULT_TIMEOUT_S, REPOSITORY_DIRECTORY, Cluster

OLD_RELEASE_COMMIT = "ad20390"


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
                run_step(["cmake", "--build", "build", "--target", "stripeline"])
                Path(source_directory, "build/bin/stripeline").rename(binary)
    return binary


def run_old_binary(
    cluster: Cluster, *arguments: object, check: bool = True
) -> subprocess.CompletedProcess[str]:
    """Runs STRIPELINE_OLD_BINARY if that is set, and otherwise a build under build/."""
    binary = os.environ.get("STRIPELINE_OLD_BINARY") or build_old_release()
    result = subprocess.run(
        [binary, *map(str, arguments)],
        env=cluster.get_environment(),
        capture_output=True,
        text=True,
        timeout=DEFAULT_TIMEOUT_S,
    )
    assert result.returncode == 0 or not check, f"{binary} {arguments}: {result.stderr}"
    return result
