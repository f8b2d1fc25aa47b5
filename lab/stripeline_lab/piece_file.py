"""The lab's own reader of a node's piece files, written from docs/on-disk-format.md."""

import os
import random
import re
import struct
from pathlib import Path
from typing import BinaryIO

from .dataset import TAG_BYTES

# Payload length, payload CRC32C, format version, footer CRC32C, magic.
_FOOTER_END = struct.Struct("<QIII8s")
_FORMAT = (1, b"STRPLINE")
_FILE_NAME = re.compile("[0-9a-f]{32}")


def get_piece_directory(data_directory: Path) -> Path:
    return data_directory / "pieces"


def is_piece_file(name: str) -> bool:
    return _FILE_NAME.fullmatch(name) is not None


def list_piece_files(data_directory: Path) -> list[Path]:
    directory = get_piece_directory(data_directory)
    names = os.listdir(directory) if directory.is_dir() else []
    return [directory / name for name in names if is_piece_file(name)]


def list_unfinished_files(data_directory: Path) -> list[Path]:
    return list(data_directory.glob("incoming/*"))


def _read_length(file: BinaryIO) -> int:
    """Returns the payload length, or 0 if the footer is damaged."""
    footer_offset = os.fstat(file.fileno()).st_size - _FOOTER_END.size
    if footer_offset < 0:
        return 0
    length, _, version, _, magic = _FOOTER_END.unpack(
        os.pread(file.fileno(), _FOOTER_END.size, footer_offset)
    )
    return int(length) if (version, magic) == _FORMAT and length <= footer_offset else 0


def read_payload(path: Path, max_bytes: int | None) -> tuple[int, bytes]:
    """Returns the payload's length and its first `max_bytes` bytes, or all of them."""
    with path.open("rb") as file:
        length = _read_length(file)
        return length, file.read(min(length, max_bytes or length))


def corrupt_piece_file(path: Path, generator: random.Random) -> bool:
    """Inverts one payload byte after the tag. Returns False if the file is gone or too short."""
    try:
        with path.open("r+b") as file:
            length = _read_length(file)
            if length <= TAG_BYTES:
                return False
            offset = generator.randrange(TAG_BYTES, length)
            original = os.pread(file.fileno(), 1, offset)
            os.pwrite(file.fileno(), bytes([original[0] ^ 0xFF]), offset)
            return True
    except FileNotFoundError:
        return False
