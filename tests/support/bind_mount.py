"""Mounts a device's directory at a disk's path."""

import contextlib
import subprocess
from collections.abc import Iterator
from pathlib import Path


@contextlib.contextmanager
def bind_mount(source: Path, mount_point: Path) -> Iterator[None]:
    """Also unmounts a file system that is in use or hangs."""
    subprocess.run(["mount", "--bind", source, mount_point], check=True)
    try:
        yield
    finally:
        subprocess.run(["umount", "--lazy", "--no-canonicalize", mount_point], check=True)
