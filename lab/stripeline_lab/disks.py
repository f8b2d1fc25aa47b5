"""The hosts' disks, and the faults that act on them."""

import os
import random
import shutil
import time
from collections import defaultdict
from collections.abc import Collection, Iterable, Sequence
from pathlib import Path

from .dataset import create_random
from .disk_report import select_class, select_period, sum_service_time
from .emulated_disk import NO_DELAY, EmulatedDisk, Requests
from .inventory import corrupt_piece_file
from .linux import mount_tmpfs, run_command
from .piece_file import list_piece_files, read_mutable_tail
from .scenario import Scenario
from .topology import Host
from .units import GIB, MIB

STORAGE_KINDS = ("auto", "tmpfs", "disk")
_TMPFS_BYTES = 1024 * GIB  # A limit, not a reservation.
_PEAK_BYTES_PER_LOGICAL_BYTE = 3.3
_MEMORY_BYTES_PER_NODE = 14 * MIB
_USABLE_MEMORY_FRACTION = 0.8
_RECENT_S = 1.0


def get_available_memory() -> float:
    """Returns the bytes of memory that labs may use."""
    memory_info = Path("/proc/meminfo").read_text()
    available_bytes = int(memory_info.partition("MemAvailable:")[2].split()[0]) * 1024
    return available_bytes * _USABLE_MEMORY_FRACTION


def estimate_memory(scenario: Scenario) -> float:
    """Returns the peak bytes of a run whose data is in tmpfs."""
    logical_bytes = scenario.data.cold_bytes + scenario.data.hot_bytes
    node_count = sum(len(rack.node_names) for rack in scenario.racks)
    return logical_bytes * _PEAK_BYTES_PER_LOGICAL_BYTE + node_count * _MEMORY_BYTES_PER_NODE


def choose_storage(requested: str, scenario: Scenario) -> str:
    """Resolves "auto": tmpfs if the replicas and processes fit in available memory."""
    if requested != "auto":
        return requested
    return "tmpfs" if estimate_memory(scenario) < get_available_memory() else "disk"


class Disks:
    """Disk D keeps its data in ROOT/D/data, and a copy for rollback in ROOT/D/snapshot.

    The product sees an emulated disk at ROOT/D/mount; the lab always reads ROOT/D/data. A disk
    whose free space is controlled has a tmpfs of its own, whatever the storage kind.
    """

    def __init__(
        self, root: Path, storage: str, hosts: Sequence[Host], disks_to_fill: Collection[str]
    ) -> None:
        self._root = root
        self._racks = {disk: host.rack for host in hosts for disk in host.list_disks()}
        self._used_fractions = {
            disk: rack.disk_used_fraction
            for disk, rack in self._racks.items()
            if rack and rack.disk_used_fraction
        }
        self._sizes = dict.fromkeys([*disks_to_fill, *self._used_fractions], _TMPFS_BYTES)
        self.data_directories = {disk: root / disk / "data" for disk in self._racks}
        self.emulated_disks: dict[str, EmulatedDisk] = {}
        # A snapshot shares its pieces with the disk, but for the ends that an append changes.
        self._snapshot_tails: dict[str, dict[Path, tuple[int, bytes]]] = defaultdict(dict)
        root.mkdir()
        if storage == "tmpfs":
            mount_tmpfs(root, _TMPFS_BYTES)
        for disk, directory in self.data_directories.items():
            (root / disk).mkdir(parents=True)
            if disk in self._sizes:
                mount_tmpfs(root / disk, _TMPFS_BYTES)
            directory.mkdir()

    def mount_emulated_disks(self, program: Path, seed: int, faulty_disks: Collection[str]) -> None:
        """Emulates the disks that have a model. Other `faulty_disks` get one that takes no time."""
        for disk, rack in self._racks.items():
            if rack and (rack.disk_model or disk in faulty_disks):
                self.emulated_disks[disk] = EmulatedDisk(
                    program,
                    self.data_directories[disk],
                    self._root / disk / "mount",
                    rack.disk_model or NO_DELAY,
                    create_random(seed, f"disk/{disk}").getrandbits(63),
                )

    def get_product_directories(self) -> dict[str, Path]:
        return self.data_directories | {
            name: disk.mount_point for name, disk in self.emulated_disks.items()
        }

    def set_delayed(self, is_delayed: bool) -> None:
        for disk in self.emulated_disks.values():
            disk.set_delayed(is_delayed)

    def list_requests(self) -> dict[str, Requests]:
        return {name: disk.list_requests() for name, disk in self.emulated_disks.items()}

    def rank_by_archival_load(self) -> list[str]:
        """Returns the emulated disks by archival disk time, then requests, in the last second."""
        loads = {}
        now = time.time()
        for name, requests in self.list_requests().items():
            recent = select_class(select_period(requests, now - _RECENT_S, now), "archival")
            loads[name] = (sum_service_time(recent), len(recent))
        return sorted(loads, key=lambda name: loads[name], reverse=True)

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
                os.link(source_path, destination_path)
                self._snapshot_tails[name][Path(source_path)] = read_mutable_tail(Path(source_path))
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
        for path, (offset, content) in self._snapshot_tails[name].items():
            with path.open("r+b") as file:
                file.seek(offset)
                file.write(content)
                file.truncate()

    def wipe_disk(self, name: str) -> None:
        run_command(["find", str(self.data_directories[name]), "-mindepth", "1", "-delete"])

    def corrupt_pieces(self, name: str, generator: random.Random) -> Iterable[str]:
        """Flips a payload byte in each of a disk's pieces and returns their file names."""
        return [
            path.name
            for path in sorted(list_piece_files(self.data_directories[name]))
            if corrupt_piece_file(path, generator)
        ]

    def _get_used_bytes(self, name: str) -> int:
        return max(shutil.disk_usage(self._root / name).used, 1)  # A size of 0 means unlimited.
