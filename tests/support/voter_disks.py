"""Puts a voter on a block device that can hang. A voter does not run on an EmulatedDisk."""

import contextlib
import subprocess
from pathlib import Path

import pytest

from stripeline_lab.linux import run_command
from support.cluster import Cluster


class HangingDisk:
    """An ext4 file system on a loop device, whose backing file is on another such file system."""

    def __init__(self, cluster: Cluster, voter: str, cleanup: contextlib.ExitStack) -> None:
        """Create it before the voter's first start."""
        self._cleanup = cleanup
        self._backing_directory = cluster.directory / f"{voter}-backing"
        image = cluster.directory / f"{voter}.img"
        cleanup.callback(image.unlink)
        self._mount_image(image, self._backing_directory, "800M")
        self._mount_image(self._backing_directory / "disk.img", cluster.directory / voter, "600M")
        cleanup.callback(cluster.stop, voter)

    def hang(self) -> None:
        """The device then completes no write: fsync blocks, and writes to the page cache do not."""
        run_command(["fsfreeze", "--freeze", str(self._backing_directory)])
        self._cleanup.callback(
            run_command, ["fsfreeze", "--unfreeze", str(self._backing_directory)]
        )

    def _mount_image(self, image: Path, mount_point: Path, size: str) -> None:
        mount_point.mkdir()
        image.touch()
        run_command(["/sbin/mkfs.ext4", "-q", "-m0", str(image), size])
        if subprocess.run(["mount", "-o", "loop", image, mount_point]).returncode != 0:
            pytest.skip("needs the privilege to mount a loop device")
        self._cleanup.callback(run_command, ["umount", "--lazy", str(mount_point)])
