"""Every metadata voter loses power, and with it all unsynced writes."""

import contextlib
import fcntl
import os
import struct
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest

from conftest import ClusterFactory
from support.append_history import AppendHistory
from support.cluster import wait_until
from support.metalog_cluster import VOTERS, MetalogCluster

IMAGE_SIZE_BYTES = 2 << 30  # Sparse.
# Stops an ext4 file system at once, without writing its journal or dirty pages.
EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2

pytestmark = pytest.mark.skipif(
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


def test_power_loss_keeps_acknowledged_writes(
    create_cluster: ClusterFactory, tmp_path: Path
) -> None:
    image, disk = tmp_path / "disk.img", tmp_path / "disk"
    disk.mkdir()
    with image.open("wb") as file:
        file.truncate(IMAGE_SIZE_BYTES)
    subprocess.run(["mkfs.ext4", "-q", image], check=True)
    metas = MetalogCluster(create_cluster(start=False))
    for name in VOTERS:
        metas.get_directory(name).symlink_to(disk / name)

    with contextlib.ExitStack() as powered:

        def power_on() -> None:
            powered.enter_context(mount_image(image, disk))
            powered.enter_context(metas)
            for name in VOTERS:
                (disk / name).mkdir(exist_ok=True)
            subprocess.run(["sync", "--file-system", disk], check=True)
            metas.start(*VOTERS)

        power_on()
        with AppendHistory(metas) as history:
            for _ in range(3):
                history.wait_for_progress()
                cut_power(disk)
                powered.close()
                power_on()
    image.unlink()
