"""Checks the piece files against docs/on-disk-format.md and the placement promises."""

import functools
import operator
from collections import Counter
from pathlib import Path
from typing import Any

from stripeline_lab import piece_file
from support.archival import list_copy_files
from support.cluster import Cluster
from support.storage import Record, list_records, list_stripes

DATA_PIECE_COUNT = 10
MAX_PIECES_PER_RACK = 4
REPLICA_COUNT = 3
FIELD_POLYNOMIAL = 0x11D


def multiply_in_field(left: int, right: int) -> int:
    product = 0
    for bit in reversed(range(8)):
        product = (product << 1) ^ (FIELD_POLYNOMIAL if product & 0x80 else 0)
        product ^= left if right >> bit & 1 else 0
    return product


@functools.cache
def get_division_table(divisor: int) -> bytes:
    quotients = {multiply_in_field(quotient, divisor): quotient for quotient in range(256)}
    return bytes(quotients[dividend] for dividend in range(256))


def encode_parity(data_pieces: list[bytes], piece_index: int) -> bytes:
    terms = (
        int.from_bytes(piece.translate(get_division_table(piece_index ^ index)), "little")
        for index, piece in enumerate(data_pieces)
    )
    return functools.reduce(operator.xor, terms).to_bytes(max(map(len, data_pieces)), "little")


def read_payload(copy: Record, length: int) -> bytes | None:
    path = Path(copy["file"])
    return piece_file.read_payload(path, length)[1] if path.exists() else None


def check_replicas(block: Record) -> list[str]:
    payloads = {copy["node"]: read_payload(copy, block["length"]) for copy in block["copies"]}
    counts = Counter(payload for payload in payloads.values() if payload is not None)
    if max(counts.values(), default=0) >= REPLICA_COUNT:
        return []
    return [f"fewer than three equal replicas outside a stripe: {block}"]


def check_stripe(stripe: Record) -> list[str]:
    pieces = stripe["pieces"]
    payloads: list[Any] = [read_payload(piece, piece["length"]) for piece in pieces]
    if None in payloads:
        return [f"missing piece: index={payloads.index(None)} {stripe}"]
    violations = [
        f"wrong parity: index={index} {stripe}"
        for index in range(DATA_PIECE_COUNT, len(pieces))
        if payloads[index] != encode_parity(payloads[:DATA_PIECE_COUNT], index)
    ]
    rack_counts = Counter(piece["rack"] for piece in pieces)
    node_count = len({piece["node"] for piece in pieces})
    if node_count != 14 or max(rack_counts.values()) > MAX_PIECES_PER_RACK:
        violations.append(f"unsafe placement: {stripe}")
    return violations


def check_protection(cluster: Cluster) -> list[str]:
    """Requires three replicas or a whole stripe for each block. No node may delete meanwhile."""
    blocks = [block for block in list_records(cluster, "block") if block["stripe"] is None]
    results = [*map(check_replicas, blocks), *map(check_stripe, list_stripes(cluster))]
    return [violation for result in results for violation in result]


def list_leaked_files(cluster: Cluster) -> list[Path]:
    """Returns all files but those of open writes, which a killed gateway leaves to expire."""
    pending = {copy["id"] for copy in list_records(cluster, "copy") if copy["state"] == "pending"}
    return [path for path in list_copy_files(cluster) if path.name not in pending]
