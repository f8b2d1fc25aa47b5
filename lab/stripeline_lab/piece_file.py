"""The lab's own reader of a node's piece files, written from docs/on-disk-format.md."""

import os
import random
import re
import struct
from pathlib import Path
from typing import BinaryIO, NamedTuple

from .dataset import TAG_BYTES

_MAGIC = b"STRPLINE"
# Version 1 ends with: payload length, payload CRC32C, format version, footer CRC32C, magic.
_FOOTER_END = struct.Struct("<QIII8s")
# Version 2 is a header and then cells, each of checksum slots and a chunk of the payload.
_HEADER_START = _MAGIC + struct.pack("<I", 2)
_HEADER_BYTES = 48
_SLOT_BYTES = 12
_CHUNK_BYTES = 4096
_FILE_NAME = re.compile("[0-9a-f]{32}")
_SUBDIRECTORY_NAME = re.compile("[0-9a-f]{2}")


class _Layout(NamedTuple):
    """Where a file's payload is: in chunks from `start` on, each after `gap` other bytes."""

    length: int  # 0 if the file is damaged.
    start: int = 0
    gap: int = 0

    def get_file_offset(self, offset: int) -> int:
        return self.start + offset + (offset // _CHUNK_BYTES + 1) * self.gap


def is_piece_directory(path: Path, data_directory: Path) -> bool:
    root = data_directory / "pieces"
    return path == root or (path.parent == root and bool(_SUBDIRECTORY_NAME.fullmatch(path.name)))


def is_piece_file(name: str) -> bool:
    return _FILE_NAME.fullmatch(name) is not None


def list_piece_files(data_directory: Path) -> list[Path]:
    return [
        Path(directory, name)
        for directory, _, names in os.walk(data_directory / "pieces")
        for name in names
        if is_piece_file(name)
    ]


def list_unfinished_files(data_directory: Path) -> list[Path]:
    return list(data_directory.glob("incoming/*"))


def _read_layout(file: BinaryIO) -> _Layout:
    size = os.fstat(file.fileno()).st_size
    if size >= _HEADER_BYTES and os.pread(file.fileno(), len(_HEADER_START), 0) == _HEADER_START:
        cell_count, rest = divmod(size - _HEADER_BYTES, _SLOT_BYTES + _CHUNK_BYTES)
        length = cell_count * _CHUNK_BYTES + max(rest - _SLOT_BYTES, 0)
        return _Layout(length, _HEADER_BYTES, _SLOT_BYTES)
    footer_offset = size - _FOOTER_END.size
    if footer_offset < 0:
        return _Layout(0)
    length, _, version, _, magic = _FOOTER_END.unpack(
        os.pread(file.fileno(), _FOOTER_END.size, footer_offset)
    )
    return _Layout(length if (version, magic) == (1, _MAGIC) and length <= footer_offset else 0)


def read_payload(path: Path, max_bytes: int | None) -> tuple[int, bytes]:
    """Returns the payload's length and its first `max_bytes` bytes, or all of them."""
    with path.open("rb") as file:
        layout = _read_layout(file)
        length = min(layout.length, max_bytes or layout.length)
        content = memoryview(file.read(layout.get_file_offset(length - 1) + 1 if length else 0))
    starts = range(layout.get_file_offset(0), len(content), layout.gap + _CHUNK_BYTES)
    return layout.length, b"".join(content[start : start + _CHUNK_BYTES] for start in starts)


def corrupt_piece_file(path: Path, generator: random.Random) -> bool:
    """Inverts one payload byte after the tag. Returns False if the file is gone or too short."""
    try:
        with path.open("r+b") as file:
            layout = _read_layout(file)
            if layout.length <= TAG_BYTES:
                return False
            offset = layout.get_file_offset(generator.randrange(TAG_BYTES, layout.length))
            original = os.pread(file.fileno(), 1, offset)
            os.pwrite(file.fileno(), bytes([original[0] ^ 0xFF]), offset)
            return True
    except FileNotFoundError:
        return False
