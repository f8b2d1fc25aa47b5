"""The lab's own reader of a node's piece files, written from docs/on-disk-format.md."""

import os
import re
import struct
from pathlib import Path
from typing import Any, BinaryIO

_MAGIC = b"STRPLINE"
# Version 1 ends with: block ID, payload length, two checksums around the format version, magic.
_FOOTER_END = struct.Struct("<16sQ4xI4x8s")
# Version 2 is a header (magic, format version, copy ID, block ID, checksum) and then cells, each
# of checksum slots and a chunk of the payload.
_HEADER = struct.Struct("<8sI16x16s4x")
# The file of a parity ends with its manifest and: the manifest's size, block ID, magic.
_MANIFEST_FOOTER = struct.Struct("<I16s8s")
_MANIFEST_MAGIC = b"MANIFST1"
# In that protobuf message, a block has its ID as field 1 and its length as the varint of field 2.
_MANIFEST_BLOCK = re.compile(rb"\x0a.\x0a\x10(.{16})\x10([\x80-\xff]*[\x00-\x7f])", re.DOTALL)
_SLOT_BYTES = 12
_CHUNK_BYTES = 4096
_FILE_NAME = re.compile("[0-9a-f]{32}")
_SUBDIRECTORY_NAME = re.compile("[0-9a-f]{2}")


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


def read_mutable_tail(path: Path) -> tuple[int, bytes]:
    """Returns an offset before which no append changes the file, and the bytes from there on."""
    with path.open("rb") as file:
        return file.seek(max(path.stat().st_size - _SLOT_BYTES - _CHUNK_BYTES, 0)), file.read()


class PieceFile:
    """The payload of an open file. It is empty if the file is damaged or has no header yet."""

    def __init__(self, file: BinaryIO) -> None:
        self._descriptor = file.fileno()
        self.block_id, self.length = b"", 0
        self.manifest: tuple[tuple[str, int], ...] = ()  # A parity's data blocks: ID and length.
        self._start = self._slot_bytes = 0
        size = os.fstat(self._descriptor).st_size
        if size >= _HEADER.size:
            magic, version, block_id = self._unpack(_HEADER, 0)
            if (magic, version) == (_MAGIC, 2):
                cell_count, rest = divmod(size - _HEADER.size, _SLOT_BYTES + _CHUNK_BYTES)
                self.length = cell_count * _CHUNK_BYTES + max(rest - _SLOT_BYTES, 0)
                self.block_id, self._start, self._slot_bytes = block_id, _HEADER.size, _SLOT_BYTES
                self._split_manifest()
                return
        if size >= _FOOTER_END.size:
            block_id, length, version, magic = self._unpack(_FOOTER_END, size - _FOOTER_END.size)
            if (magic, version) == (_MAGIC, 1) and length < size:
                self.block_id, self.length = block_id, length

    def read(self, position: int, max_length: int) -> bytes:
        end_position = min(position + max_length, self.length)
        if end_position <= position:
            return b""
        start, end = self._get_file_offset(position), self._get_file_offset(end_position - 1) + 1
        content = memoryview(os.pread(self._descriptor, end - start, start))
        first_length = _CHUNK_BYTES - position % _CHUNK_BYTES
        starts = range(
            first_length + self._slot_bytes, end - start, self._slot_bytes + _CHUNK_BYTES
        )
        return b"".join(
            [content[:first_length], *(content[index : index + _CHUNK_BYTES] for index in starts)]
        )

    def invert_byte(self, position: int) -> None:
        inverse = bytes([self.read(position, 1)[0] ^ 0xFF])
        os.pwrite(self._descriptor, inverse, self._get_file_offset(position))

    def _split_manifest(self) -> None:
        footer = self.read(max(self.length - _MANIFEST_FOOTER.size, 0), _MANIFEST_FOOTER.size)
        size, block_id, magic = _MANIFEST_FOOTER.unpack(footer.ljust(_MANIFEST_FOOTER.size, b"\0"))
        if (block_id, magic) == (self.block_id, _MANIFEST_MAGIC):
            length = max(self.length - _MANIFEST_FOOTER.size - size, 0)
            self.manifest = tuple(
                (
                    data_id.hex(),
                    sum((byte & 0x7F) << 7 * index for index, byte in enumerate(varint)),
                )
                for data_id, varint in _MANIFEST_BLOCK.findall(self.read(length, size))
            )
            self.length = length

    def _get_file_offset(self, position: int) -> int:
        return self._start + position + (position // _CHUNK_BYTES + 1) * self._slot_bytes

    def _unpack(self, layout: struct.Struct, offset: int) -> tuple[Any, ...]:
        # A node may truncate the file at any time.
        content = os.pread(self._descriptor, layout.size, offset)
        return layout.unpack(content.ljust(layout.size, b"\0"))


def read_payload(path: Path, max_bytes: int | None) -> tuple[int, bytes]:
    """Returns the payload's length and its first `max_bytes` bytes, or all of them."""
    with path.open("rb") as file:
        piece = PieceFile(file)
        return piece.length, piece.read(0, max_bytes or piece.length)
