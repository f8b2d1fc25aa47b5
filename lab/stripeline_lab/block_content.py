"""What a block's payload holds: byte ranges of values, found by their content, and framing."""

import struct
from collections.abc import Iterator, Sequence
from typing import NamedTuple

from .dataset import IDENTIFYING_BYTES, generate_content, identify_content
from .piece_file import PieceFile

# Fragment.offset where the bytes are too few to identify. The tag is then the bytes themselves.
LITERAL = -1
# A packed block's frame starts with: magic, payload length, fields that the lab does not use,
# bucket length and key length. The bucket, the key, a checksum and the payload follow.
_FRAME_START = struct.Struct("<4sI36xHH")
_FRAME_MAGIC = b"SLF1"
_FRAME_CHECKSUM_BYTES = 4
# A shortened block ends with its origin and then: the origin's length, a block ID, magic.
_TRAILER_END = struct.Struct("<I16x8s")
_TRAILER_MAGIC = b"SHORTEN1"


class Fragment(NamedTuple):
    """`length` bytes at `position` of a block, which are those at `offset` of a value."""

    position: int
    length: int
    tag: int  # 0 if the bytes start like no value.
    offset: int

    @property
    def end_position(self) -> int:
        return self.position + self.length

    def generate_bytes(self) -> bytes:
        if self.offset == LITERAL:
            return self.tag.to_bytes(self.length, "little")
        return generate_content(self.tag, self.length, self.offset)


def _identify_fragment(file: PieceFile, position: int, length: int) -> Fragment:
    start = file.read(position, min(length, IDENTIFYING_BYTES))
    if identity := identify_content(start):
        return Fragment(position, length, *identity)
    if length < IDENTIFYING_BYTES:
        return Fragment(position, length, int.from_bytes(start, "little"), LITERAL)
    return Fragment(position, length, 0, 0)


def _read_trailer_length(file: PieceFile) -> int:
    end = file.read(max(file.length - _TRAILER_END.size, 0), _TRAILER_END.size)
    origin_length, magic = _TRAILER_END.unpack(end.ljust(_TRAILER_END.size, b"\0"))
    length: int = min(origin_length + _TRAILER_END.size, file.length)
    return length if magic == _TRAILER_MAGIC else 0


def is_packed(payload_start: bytes) -> bool:
    return payload_start.startswith(_FRAME_MAGIC)


def read_fragments(file: PieceFile, position: int = 0) -> Iterator[Fragment]:
    """Yields the whole frames from `position` on. A block without frames is one fragment."""
    if not is_packed(file.read(0, len(_FRAME_MAGIC))):
        if position == 0 and file.length > 0:
            yield _identify_fragment(file, 0, file.length - _read_trailer_length(file))
        return
    while position + _FRAME_START.size <= file.length:
        header = file.read(position, _FRAME_START.size).ljust(_FRAME_START.size, b"\0")
        magic, length, *name_lengths = _FRAME_START.unpack(header)
        position += _FRAME_START.size + sum(name_lengths) + _FRAME_CHECKSUM_BYTES
        if magic != _FRAME_MAGIC or position + length > file.length:
            return
        yield _identify_fragment(file, position, length)
        position += length


def extract_framing(payload: bytes, fragments: Sequence[Fragment]) -> bytes:
    """Returns the bytes before, between and after `fragments`."""
    starts = [0, *(fragment.end_position for fragment in fragments)]
    ends = [*(fragment.position for fragment in fragments), len(payload)]
    return b"".join(payload[start:end] for start, end in zip(starts, ends))


def rebuild_payload(fragments: Sequence[Fragment], framing: bytes) -> bytes:
    """The inverse of `extract_framing`, with each fragment as its value was written."""
    parts = []
    position = framing_offset = 0
    for fragment in fragments:
        gap_end = framing_offset + fragment.position - position
        parts += [framing[framing_offset:gap_end], fragment.generate_bytes()]
        position, framing_offset = fragment.end_position, gap_end
    return b"".join([*parts, framing[framing_offset:]])
