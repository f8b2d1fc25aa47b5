"""What is on the nodes' disks, identified by content."""

import hashlib
from collections.abc import Mapping
from pathlib import Path
from typing import NamedTuple

from .dataset import TAG_BYTES, decode_tag, generate_content
from .piece_file import list_piece_files, list_unfinished_files, read_payload
from .topology import get_disk_host
from .workers import map_in_processes

DIGEST_OF_VALUE = "value"
DIGEST_NOT_READ = ""
_STAT_BLOCK_BYTES = 512


class StoredFile(NamedTuple):
    node: str
    name: str
    tag: int  # The first payload bytes: a value's tag, or that word of a parity.
    length: int  # Of the payload.
    allocated_bytes: int
    # DIGEST_OF_VALUE if the payload is exactly what `tag` generates, else its SHA-256.
    digest: str
    disk: str


def compute_digest(payload: bytes) -> str:
    return hashlib.sha256(payload).hexdigest()


def describe_file(disk: str, path: Path, read_all: bool) -> StoredFile | None:
    """Returns None if the file no longer exists."""
    try:
        allocated_bytes = path.stat().st_blocks * _STAT_BLOCK_BYTES
        length, payload = read_payload(path, None if read_all else TAG_BYTES)
    except FileNotFoundError:
        return None
    tag = decode_tag(payload)
    digest = DIGEST_NOT_READ
    if read_all:
        is_value = payload == generate_content(tag, length)
        digest = DIGEST_OF_VALUE if is_value else compute_digest(payload)
    return StoredFile(get_disk_host(disk), path.name, tag, length, allocated_bytes, digest, disk)


def _read_file(disk_and_path: tuple[str, Path]) -> StoredFile | None:
    return describe_file(*disk_and_path, read_all=True)


class InventoryScanner:
    """Reads every piece, finished or not. A later scan reads only new or modified files."""

    def __init__(self, data_directories: Mapping[str, Path]) -> None:
        self._data_directories = data_directories
        self._cache: dict[tuple[str, Path, int], StoredFile | None] = {}

    def scan_disks(self) -> list[StoredFile]:
        keys = []
        for disk, directory in self._data_directories.items():
            for path in list_piece_files(directory) + list_unfinished_files(directory):
                try:
                    keys.append((disk, path, path.stat().st_ctime_ns))
                except FileNotFoundError:
                    continue
        new_keys = [key for key in keys if key not in self._cache]
        self._cache.update(
            zip(new_keys, map_in_processes(_read_file, [key[:2] for key in new_keys]))
        )
        return [file for key in keys if (file := self._cache[key])]
