"""File systems with limits of their own."""

import contextlib
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest


@contextlib.contextmanager
def mount_tmpfs(mount_point: Path, options: str) -> Iterator[Path]:
    mount_point.mkdir()
    if subprocess.run(["mount", "-t", "tmpfs", f"-o{options}", "tmpfs", mount_point]).returncode:
        pytest.skip("needs the privilege to mount")
    try:
        yield mount_point
    finally:
        subprocess.run(["umount", "--lazy", mount_point], check=True)
