"""An ext4 file system on a loop device, which can lose its unsynced writes."""

import contextlib
import fcntl
import os
import struct
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest

from support.cluster import wait_until

# Stops an ext4 file system at once, without writing its journal or dirty pages.
EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2

requires_loop_devices = pytest.mark.skipif(
    not os.access("/dev/loop-control", os.W_OK), reason="needs root and loop devices"
)


@contextlib.contextmanager
def mount_image(image: Path, mount_point: Path) -> Iterator[None]:
    subprocess.run(["mount", "-o", "loop", image, mount_point], check=True)
    try:
        yield
    finally:
        # An etcd member may outlive its killed parent by a moment.
        wait_until(lambda: subprocess.run(["umount", mount_point]).returncode == 0, "umount")
        # A mount namespace that a parallel test created meanwhile keeps the stopped file system
        # alive, and mounting the same file again would return it. A copy has the same bytes.
        copy = image.with_suffix(".copy")
        subprocess.run(["cp", "--sparse=always", image, copy], check=True)
        copy.replace(image)


def cut_power(mount_point: Path) -> None:
    assert mount_point.is_mount()
    descriptor = os.open(mount_point, os.O_RDONLY)
    try:
        fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
    finally:
        os.close(descriptor)
