"""A short function of a payload that commutes with the code, so parities can be checked remotely.

It is the exclusive or of the payload's rows, for each of three coprime row widths. Zero padding
does not change it, and the parity of ten fingerprints is the fingerprint of the parity. It detects
every error within 95 consecutive bytes, and misses a random one with a chance of 2^-760.
"""

import math

import numpy as np
import numpy.typing as npt

_WIDTHS = (29, 31, 37)
_WORD_BYTES = 8


def _fold_rows(values: npt.NDArray[np.uint8], width: int) -> npt.NDArray[np.uint8]:
    """Returns the exclusive or of the rows of `width` bytes, a multiple of the word size."""
    whole_length = len(values) - len(values) % width
    rows = values[:whole_length].view(np.uint64).reshape(-1, width // _WORD_BYTES)
    result: npt.NDArray[np.uint8] = np.bitwise_xor.reduce(rows).view(np.uint8)
    result[: len(values) - whole_length] ^= values[whole_length:]
    return result


def compute_fingerprint(payload: bytes) -> bytes:
    values = np.frombuffer(payload, np.uint8)
    if len(values) > (common_width := math.prod(_WIDTHS) * _WORD_BYTES):
        values = _fold_rows(values, common_width)
    return b"".join(
        np.bitwise_xor.reduce(_fold_rows(values, width * _WORD_BYTES).reshape(-1, width)).tobytes()
        for width in _WIDTHS
    )
