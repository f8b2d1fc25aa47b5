"""What is on the nodes' disks, identified by content."""

import functools
import hashlib
import os
import random
from collections.abc import Mapping
from pathlib import Path
from typing import Any, NamedTuple

from .block_content import LITERAL, Fragment, extract_framing, read_fragments
from .checks.fingerprint import compute_fingerprint
from .piece_file import PieceFile, list_piece_files, list_unfinished_files
from .topology import get_disk_host
from .workers import map_in_processes

# Enough to tell packed blocks apart, and so their parities too.
HEAD_BYTES = 64
_STAT_BLOCK_BYTES = 512

FileKey = tuple[str, str]  # The node and the file's name.


class StoredFile(NamedTuple):
    disk: str
    name: str
    block_id: str  # As the file states it. Hexadecimal, like `head` and `framing`.
    head: str  # The first bytes of the payload, padded with zeros.
    length: int  # Of the payload.
    allocated_bytes: int
    fragments: tuple[Fragment, ...]
    # The rest is filled in only if the whole file was read.
    damaged_fragments: tuple[Fragment, ...] = ()  # Those that differ from their value.
    framing: str = ""
    digest: str = ""  # SHA-256 of a payload that may be a parity.
    fingerprint: str = ""  # Of the payload, if the scan was asked for it.
    manifest: tuple[tuple[str, int], ...] = ()  # A parity's data blocks. Only without `read_all`.

    @property
    def node(self) -> str:
        return get_disk_host(self.disk)

    @property
    def key(self) -> FileKey:
        return self.node, self.name

    @property
    def block(self) -> tuple[str, str]:
        """Is equal for the copies of one block."""
        return self.block_id, self.head


def parse_stored_file(**fields: Any) -> StoredFile:
    """The inverse of a conversion to JSON."""
    for name in ("fragments", "damaged_fragments"):
        fields[name] = tuple(Fragment(*items) for items in fields[name])
    fields["manifest"] = tuple(map(tuple, fields.get("manifest", ())))
    return StoredFile(**fields)


def compute_digest(payload: bytes) -> str:
    return hashlib.sha256(payload).hexdigest()


def describe_file(
    disk: str,
    path: Path,
    read_all: bool,
    earlier: StoredFile | None = None,
    has_fingerprint: bool = False,
) -> StoredFile | None:
    """Returns None if the file no longer exists. The frames of `earlier` are not read again."""
    try:
        with path.open("rb", buffering=0) as file:
            piece = PieceFile(file)
            # A fragment at position 0 has no frame, and grows with its file.
            frames = tuple(item for item in earlier.fragments if item.position) if earlier else ()
            stored = StoredFile(
                disk,
                path.name,
                piece.block_id.hex(),
                piece.read(0, HEAD_BYTES).ljust(HEAD_BYTES, b"\0").hex(),
                piece.length,
                os.fstat(file.fileno()).st_blocks * _STAT_BLOCK_BYTES,
                (*frames, *read_fragments(piece, frames[-1].end_position if frames else 0)),
            )
            if not read_all:
                return stored._replace(manifest=piece.manifest)
            payload = piece.read(0, piece.length)
            if has_fingerprint:
                stored = stored._replace(fingerprint=compute_fingerprint(payload).hex())
            return _verify_fragments(stored, payload)
    except FileNotFoundError:
        return None


def _verify_fragments(file: StoredFile, payload: bytes) -> StoredFile:
    is_data = any(fragment.tag and fragment.offset != LITERAL for fragment in file.fragments)
    return file._replace(
        damaged_fragments=tuple(
            fragment
            for fragment in file.fragments
            if not (fragment.tag or fragment.offset == LITERAL)
            or payload[fragment.position : fragment.end_position] != fragment.generate_bytes()
        ),
        framing=extract_framing(payload, file.fragments).hex() if file.fragments else "",
        digest="" if is_data else compute_digest(payload),
    )


def corrupt_piece_file(path: Path, generator: random.Random) -> bool:
    """Inverts one byte of a value or a parity, after the bytes that identify it.

    Returns False if the file is gone or too short.
    """
    try:
        with path.open("r+b") as file:
            piece = PieceFile(file)
            fragments = [item for item in read_fragments(piece) if item.length > HEAD_BYTES]
            if fragments:
                position, length, _, _ = generator.choice(fragments)
                piece.invert_byte(position + generator.randrange(HEAD_BYTES, length))
            return bool(fragments)
    except FileNotFoundError:
        return False


def _read_file(has_fingerprint: bool, disk_and_path: tuple[str, Path]) -> StoredFile | None:
    return describe_file(*disk_and_path, read_all=True, has_fingerprint=has_fingerprint)


class InventoryScanner:
    """Reads every piece, finished or not. A later scan reads only new or modified files."""

    def __init__(
        self, data_directories: Mapping[str, Path], has_fingerprints: bool = False
    ) -> None:
        self._data_directories = data_directories
        self._read_file = functools.partial(_read_file, has_fingerprints)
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
            zip(new_keys, map_in_processes(self._read_file, [key[:2] for key in new_keys]))
        )
        return [file for key in keys if (file := self._cache[key])]
