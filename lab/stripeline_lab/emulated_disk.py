"""Starts and controls `stripeline-lab-disk`, the emulated hard disk (docs/lab.md)."""

import subprocess
from pathlib import Path
from typing import Any

import numpy as np
import numpy.typing as npt

from .errors import LabError
from .scenario import DiskModel

DISK_PROGRAM_NAME = "stripeline-lab-disk"
NO_DELAY = DiskModel(access_s=0, bytes_per_s=0)
READ, WRITE, CREATE, SYNC, RENAME, DELETE = range(6)
# RequestRecord in lab/emulated_disk/disk.h.
REQUEST_TYPE = np.dtype(
    [
        ("arrival_time", "f8"),
        ("start_time", "f8"),
        ("end_time", "f8"),
        ("reply_lag_s", "f4"),
        ("byte_count", "u4"),
        ("io_class", "u2"),
        ("operation", "u1"),
        ("access_count", "u1"),
        ("thread_id", "u4"),
    ]
)
Requests = npt.NDArray[Any]


class EmulatedDisk:
    """Shows `backing_directory` at `mount_point` until `unmount`, or until this process ends."""

    def __init__(
        self,
        program: Path,
        backing_directory: Path,
        mount_point: Path,
        model: DiskModel = NO_DELAY,
        seed: int = 0,
    ) -> None:
        self.backing_directory = backing_directory
        self.mount_point = mount_point
        self._log_path = mount_point.with_name(f"{mount_point.name}.requests")
        backing_directory.mkdir(parents=True, exist_ok=True)
        mount_point.mkdir(parents=True, exist_ok=True)
        self._process = subprocess.Popen(
            [
                program,
                f"--backing-directory={backing_directory}",
                f"--mount-point={mount_point}",
                f"--log={self._log_path}",
                f"--access-s={model.access_s}",
                f"--bytes-per-s={model.bytes_per_s}",
                f"--seed={seed}",
            ],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
        )
        self._expect_reply("mount (it needs access to /dev/fuse)")

    def set_delayed(self, is_delayed: bool) -> None:
        """Requests take time, and are logged, only while the disk is delayed."""
        self._send_command(f"delay {int(is_delayed)}")

    def set_speed_factor(self, factor: float) -> None:
        self._send_command(f"speed {factor}")

    def set_fault(self, name: str) -> None:
        """`name` is none, fail, hang, hang-sync, read-only or no-create."""
        self._send_command(f"fault {name}")

    def list_requests(self) -> Requests:
        """Returns the requests that have ended, in order of service."""
        self._send_command("flush")
        return np.sort(np.fromfile(self._log_path, REQUEST_TYPE), order="end_time")

    def unmount(self) -> None:
        self._process.terminate()
        self._process.communicate()

    def _send_command(self, command: str) -> None:
        print(command, file=self._process.stdin, flush=True)
        self._expect_reply(command)

    def _expect_reply(self, operation: str) -> None:
        assert self._process.stdout
        if (reply := self._process.stdout.readline().strip()) != "ok":
            raise LabError(f"emulated disk {self.mount_point}: {operation} failed: {reply=}")
