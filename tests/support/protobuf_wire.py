"""Encodes and decodes protobuf messages by field number, without generated code."""

import io
import struct
from typing import Any

Message = dict[int, Any]
VARINT, FIXED_64, LENGTH_DELIMITED, FIXED_32 = 0, 1, 2, 5


def _encode_varint(value: int) -> bytes:
    encoded = bytearray()
    while value >= 0x80:
        encoded.append(value & 0x7F | 0x80)
        value >>= 7
    return bytes([*encoded, value])


def _encode_field(number: int, value: Any) -> bytes:
    if isinstance(value, list):
        return b"".join(_encode_field(number, element) for element in value)
    if isinstance(value, int):
        return _encode_varint(number << 3 | VARINT) + _encode_varint(value)
    if isinstance(value, float):
        return _encode_varint(number << 3 | FIXED_64) + struct.pack("<d", value)
    value = encode_message(value) if isinstance(value, dict) else value
    contents: bytes = value.encode() if isinstance(value, str) else value
    return _encode_varint(number << 3 | LENGTH_DELIMITED) + _encode_varint(len(contents)) + contents


def encode_message(fields: Message) -> bytes:
    """A float is a double, a dictionary a nested message, and a list a repeated field."""
    return b"".join(_encode_field(number, value) for number, value in fields.items())


def _read_varint(stream: io.BytesIO) -> int:
    value = shift = 0
    while (byte := stream.read(1)[0]) >= 0x80:
        value |= (byte & 0x7F) << shift
        shift += 7
    return value | byte << shift


def decode_message(encoded: bytes) -> Message:
    """Returns the last value of each field. Nested messages stay encoded."""
    stream = io.BytesIO(encoded)
    fields: Message = {}
    while stream.tell() < len(encoded):
        number, wire_type = divmod(_read_varint(stream), 8)
        if wire_type == VARINT:
            fields[number] = _read_varint(stream)
        elif wire_type == FIXED_64:
            (fields[number],) = struct.unpack("<d", stream.read(8))
        else:
            fields[number] = stream.read(4 if wire_type == FIXED_32 else _read_varint(stream))
    return fields
