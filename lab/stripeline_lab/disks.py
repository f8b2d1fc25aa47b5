"""The hosts' data directories, and the faults that act on them."""

import os
import random
import shutil
from collections.abc import Collection, Iterable, Sequence
from pathlib import Path

from .linux import mount_tmpfs, run_command
from .piece_file import corrupt_piece_file, list_piece_files
from .scenario import Scenario
from .topology import Host
from .units import GIB, MIB

STORAGE_KINDS = ("auto", "tmpfs", "disk")
_TMPFS_BYTES = 1024 * GIB  # A limit, not a reservation.
_PEAK_BYTES_PER_LOGICAL_BYTE = 3.3
_MEMORY_BYTES_PER_NODE = 14 * MIB
_USABLE_MEMORY_FRACTION = 0.8


def choose_storage(requested: str, scenario: Scenario) -> str:
    """Resolves "auto": tmpfs if the replicas and processes fit in available memory."""
    if requested != "auto":
        return requested
    memory_info = Path("/proc/meminfo").read_text()
    available_bytes = int(memory_info.partition("MemAvailable:")[2].split()[0]) * 1024
    required_bytes = (
        scenario.data.cold_bytes + scenario.data.hot_bytes
    ) * _PEAK_BYTES_PER_LOGICAL_BYTE + sum(
        len(rack.node_names) for rack in scenario.racks
    ) * _MEMORY_BYTES_PER_NODE
    return "tmpfs" if required_bytes < available_bytes * _USABLE_MEMORY_FRACTION else "disk"


class Disks:
    """Host H keeps its data in ROOT/H/data, and a copy for rollback in ROOT/H/snapshot.

    A node whose free space is controlled has a tmpfs of its own, whatever the storage kind.
    """

    def __init__(
        self, root: Path, storage: str, hosts: Sequence[Host], nodes_to_fill: Collection[str]
    ) -> None:
        self._root = root
        self._used_fractions = {
            host.name: host.rack.disk_used_fraction
            for host in hosts
            if host.rack and host.rack.disk_used_fraction
        }
        self._sizes = dict.fromkeys([*nodes_to_fill, *self._used_fractions], _TMPFS_BYTES)
        self.data_directories = {host.name: root / host.name / "data" for host in hosts}
        root.mkdir()
        if storage == "tmpfs":
            mount_tmpfs(root, _TMPFS_BYTES)
        for host in hosts:
            (root / host.name).mkdir()
            if host.name in self._sizes:
                mount_tmpfs(root / host.name, _TMPFS_BYTES)

    def apply_used_fractions(self) -> None:
        """Shrinks disks until the loaded data is `disk_used_fraction` of each."""
        for name, fraction in self._used_fractions.items():
            self._sizes[name] = round(self._get_used_bytes(name) / fraction)
            self.restore_size(name)

    def fill_disk(self, name: str) -> None:
        """Shrinks a disk to its contents. The node must not write during the call."""
        mount_tmpfs(self._root / name, self._get_used_bytes(name), remount=True)

    def restore_size(self, name: str) -> None:
        mount_tmpfs(self._root / name, self._sizes[name], remount=True)

    def take_snapshot(self, name: str) -> None:
        """Copies a data directory. The host must not write during the call."""
        source = self.data_directories[name]
        piece_paths = {str(path) for path in list_piece_files(source)}

        def copy_file(source_path: str, destination_path: str) -> None:
            if source_path in piece_paths:
                os.link(source_path, destination_path)  # Finished pieces are immutable.
            else:
                run_command(["cp", "--sparse=always", "-p", source_path, destination_path])

        shutil.copytree(
            source, self._root / name / "snapshot", copy_function=copy_file, dirs_exist_ok=True
        )

    def restore_snapshot(self, name: str) -> None:
        self.wipe_disk(name)
        run_command(
            [
                "cp",
                "-a",
                "--sparse=always",
                "--no-target-directory",
                str(self._root / name / "snapshot"),
                str(self.data_directories[name]),
            ]
        )

    def wipe_disk(self, name: str) -> None:
        shutil.rmtree(self.data_directories[name], ignore_errors=True)

    def corrupt_pieces(self, name: str, generator: random.Random) -> Iterable[str]:
        """Flips a payload byte in each of a node's pieces and returns their file names."""
        return [
            path.name
            for path in sorted(list_piece_files(self.data_directories[name]))
            if corrupt_piece_file(path, generator)
        ]

    def _get_used_bytes(self, name: str) -> int:
        return max(shutil.disk_usage(self._root / name).used, 1)  # A size of 0 means unlimited.
