"""RS(10,4) over GF(2^8) with the Cauchy matrix, written from the definition."""

import functools
from collections.abc import Sequence

import numpy as np

DATA_COUNT = 10
PARITY_COUNT = 4
PIECE_COUNT = DATA_COUNT + PARITY_COUNT
_POLYNOMIAL = 0x11D


def _multiply_elements(left: int, right: int) -> int:
    product = 0
    while right:
        if right & 1:
            product ^= left
        left = (left << 1) ^ (_POLYNOMIAL if left & 0x80 else 0)
        right >>= 1
    return product


@functools.cache
def _get_division_table(divisor: int) -> bytes:
    """Maps each x to x / divisor."""
    table = bytearray(256)
    for quotient in range(256):
        table[_multiply_elements(quotient, divisor)] = quotient
    return bytes(table)


def encode_parities(blocks: Sequence[bytes]) -> list[bytes]:
    """Parity row r is the sum over columns c of block c / (r xor c), for r in 10..13.

    Shorter blocks count as zero-padded.
    """
    parities = []
    for row in range(DATA_COUNT, PIECE_COUNT):
        parity = np.zeros(max(map(len, blocks)), np.uint8)
        for column, block in enumerate(blocks):
            term = block.translate(_get_division_table(row ^ column))
            parity[: len(block)] ^= np.frombuffer(term, np.uint8)
        parities.append(parity.tobytes())
    return parities
