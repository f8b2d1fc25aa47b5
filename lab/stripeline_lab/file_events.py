"""Records, in one global order, each piece file that appears on or leaves a node's disk."""

import os
import select
import struct
import time
from collections.abc import Mapping
from multiprocessing.connection import Connection
from pathlib import Path
from typing import NamedTuple

from .errors import LabError
from .inventory import FileKey, StoredFile, describe_file
from .linux import call_libc, raise_priority
from .piece_file import is_piece_directory, is_piece_file, list_piece_files
from .topology import get_disk_host

# Kinds of events. INITIAL files existed before recording; LOST ones were removed by a fault.
INITIAL, CREATED, DELETED, LOST = "initial", "created", "deleted", "lost"

_IN_MODIFY, _IN_MOVED_FROM, _IN_MOVED_TO, _IN_CREATE, _IN_DELETE = 0x2, 0x40, 0x80, 0x100, 0x200
_IN_Q_OVERFLOW = 0x4000
_WRITTEN_MASK = _IN_MOVED_TO | _IN_CREATE | _IN_MODIFY
_REMOVED_MASK = _IN_MOVED_FROM | _IN_DELETE
_EVENT_HEADER = struct.Struct("iIII")
_READ_BYTES = 1 << 20


class FileEvent(NamedTuple):
    time: float  # When the event was read, which is just after it happened.
    kind: str
    node: str
    name: str

    @property
    def key(self) -> FileKey:
        return self.node, self.name


class FileLog(NamedTuple):
    events: list[FileEvent]
    files: dict[FileKey, StoredFile]  # Every file that ever existed, at its greatest length.

    def list_initial_files(self) -> list[StoredFile]:
        return [self.files[event.key] for event in self.events if event.kind == INITIAL]


class FileEventRecorder:
    """One inotify instance watches all disks, so the kernel fixes the order of events."""

    def __init__(self, data_directories: Mapping[str, Path]) -> None:
        self.log = FileLog([], {})
        self.descriptor = call_libc("inotify_init1", os.O_NONBLOCK | os.O_CLOEXEC)
        self._data_directories = data_directories
        self._watches: dict[int, tuple[str, Path]] = {}
        self._names: dict[str, set[str]] = {disk: set() for disk in data_directories}
        for disk in data_directories:
            self.attach_disk(disk, INITIAL)

    def attach_disk(self, disk: str, kind: str = CREATED) -> None:
        """Starts watching a disk and records how it differs from the last known state."""
        paths = list_piece_files(self._data_directories[disk])
        for name in self._names[disk] - {path.name for path in paths}:
            self._record_removal(disk, name, LOST)
        self._watch_directory(disk, self._data_directories[disk], kind)

    def detach_disk(self, disk: str) -> None:
        """Stops watching a disk whose contents the lab is about to replace."""
        self.drain_events()
        for watch in [watch for watch, (owner, _) in self._watches.items() if owner == disk]:
            call_libc("inotify_rm_watch", self.descriptor, watch)
            del self._watches[watch]

    def _watch_directory(self, disk: str, directory: Path, kind: str) -> None:
        watch = call_libc(
            "inotify_add_watch", self.descriptor, bytes(directory), _WRITTEN_MASK | _REMOVED_MASK
        )
        self._watches[watch] = (disk, directory)
        for path in directory.iterdir():
            self._record_entry(disk, path, kind)

    def _record_entry(self, disk: str, path: Path, kind: str) -> None:
        if is_piece_directory(path, self._data_directories[disk]):
            self._watch_directory(disk, path, kind)
        elif is_piece_file(path.name):
            self._record_file(disk, path, kind)

    def drain_events(self) -> None:
        while select.select([self.descriptor], [], [], 0)[0]:
            buffer = os.read(self.descriptor, _READ_BYTES)
            offset = 0
            while offset < len(buffer):
                watch, mask, _, name_length = _EVENT_HEADER.unpack_from(buffer, offset)
                offset += _EVENT_HEADER.size + name_length
                name = buffer[offset - name_length : offset].rstrip(b"\0").decode()
                self._handle_event(watch, mask, name)

    def _handle_event(self, watch: int, mask: int, name: str) -> None:
        if mask & _IN_Q_OVERFLOW:
            raise LabError("file events were lost: raise fs.inotify.max_queued_events")
        if watch not in self._watches:
            return
        disk, directory = self._watches[watch]
        if mask & _WRITTEN_MASK:
            self._record_entry(disk, directory / name, CREATED)
        elif mask & _REMOVED_MASK:
            self._record_removal(disk, name, DELETED)

    def _record_file(self, disk: str, path: Path, kind: str) -> None:
        key = (get_disk_host(disk), path.name)
        earlier = self.log.files.get(key)
        if (file := describe_file(disk, path, False, earlier)) is None:
            return
        if earlier is None or file.length > earlier.length:
            self.log.files[key] = file
        if path.name not in self._names[disk]:
            self._names[disk].add(path.name)
            self.log.events.append(FileEvent(time.time(), kind, *key))

    def _record_removal(self, disk: str, name: str, kind: str) -> None:
        if name in self._names[disk]:
            self._names[disk].remove(name)
            self.log.events.append(FileEvent(time.time(), kind, get_disk_host(disk), name))


def serve_file_events(data_directories: Mapping[str, Path], connection: Connection) -> None:
    """Worker body for ("attach", disk), ("detach", disk) and ("list", None)."""
    raise_priority()
    recorder = FileEventRecorder(data_directories)
    while True:
        select.select([recorder.descriptor, connection.fileno()], [], [])
        recorder.drain_events()
        if connection.poll():
            command, disk = connection.recv()
            if command == "attach":
                recorder.attach_disk(disk)
            elif command == "detach":
                recorder.detach_disk(disk)
            connection.send(recorder.log if command == "list" else None)
