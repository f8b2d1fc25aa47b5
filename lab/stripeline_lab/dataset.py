"""The objects of a scenario. Their bytes are regenerated from the seed and never stored.

A value is identified by an odd 64-bit tag. Word `i` of the value is `tag * (1 + i * STEP)` modulo
2^64. So two consecutive words give both the tag and `i`, and any range of a value that is found on
a disk can be identified and verified without metadata.
"""

import hashlib
import math
import random
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from .scenario import Scenario, SizeClass

TAG_BYTES = 8
IDENTIFYING_BYTES = 3 * TAG_BYTES - 1  # Any range of this length holds two whole words.
_MODULUS = 2**64
_STEP = 0x9E3779B97F4A7C15
_STEP_INVERSE = pow(_STEP, -1, _MODULUS)
_MAX_WORD_COUNT = 2**30
COLD_BUCKET = "cold"
HOT_BUCKET = "hot"


class Value(NamedTuple):
    """One version of one object."""

    key: str  # "bucket/name"
    tag: int
    size: int


class Dataset(NamedTuple):
    """The values that are loaded before a run, in write order."""

    cold: list[Value]
    hot: list[Value]

    def list_values(self) -> list[Value]:
        return self.cold + self.hot


def create_random(seed: int, purpose: str) -> random.Random:
    """Returns a generator whose stream is independent of those with another `purpose`."""
    return random.Random(f"{seed}/{purpose}")


def create_value(seed: int, key: str, version: int, size: int) -> Value:
    digest = hashlib.blake2b(f"{seed}/{key}/{version}".encode(), digest_size=TAG_BYTES).digest()
    return Value(key, decode_tag(digest) | 1, size)


def decode_tag(content: bytes) -> int:
    return int.from_bytes(content[:TAG_BYTES], "little")


def generate_content(tag: int, length: int, offset: int = 0) -> bytes:
    """Returns `length` bytes at `offset` of the value with `tag`."""
    first_word, skipped_bytes = divmod(offset, TAG_BYTES)
    end_word = math.ceil((offset + length) / TAG_BYTES)
    words = np.arange(first_word, end_word, dtype=np.uint64)
    words *= np.uint64(tag * _STEP % _MODULUS)
    words += np.uint64(tag)
    return words.view(np.uint8)[skipped_bytes : skipped_bytes + length].tobytes()


def identify_content(content: bytes) -> tuple[int, int] | None:
    """Returns the tag and the offset of the range that starts with `content`, if there is one."""
    for shift in range(min(TAG_BYTES, len(content) - 2 * TAG_BYTES + 1)):
        word, next_word = decode_tag(content[shift:]), decode_tag(content[shift + TAG_BYTES :])
        tag = (next_word - word) * _STEP_INVERSE % _MODULUS
        if tag % 2 == 1:
            index = (word - tag) * pow(next_word - word, -1, _MODULUS) % _MODULUS
            if shift <= index * TAG_BYTES and index < _MAX_WORD_COUNT:
                return tag, index * TAG_BYTES - shift
    return None


def draw_size(generator: random.Random, size_classes: Sequence[SizeClass]) -> int:
    weights = [size_class.weight for size_class in size_classes]
    minimum, maximum, _ = generator.choices(size_classes, weights)[0]
    return round(minimum * math.pow(maximum / minimum, generator.random()))


def compute_mean_size(size_classes: Sequence[SizeClass]) -> float:
    total = 0.0
    for minimum, maximum, weight in size_classes:
        is_range = maximum > minimum
        total += weight * (
            (maximum - minimum) / math.log(maximum / minimum) if is_range else minimum
        )
    return total / sum(size_class.weight for size_class in size_classes)


def create_dataset(scenario: Scenario) -> Dataset:
    return Dataset(
        _create_bucket_values(scenario, COLD_BUCKET, scenario.data.cold_bytes),
        _create_bucket_values(scenario, HOT_BUCKET, scenario.data.hot_bytes),
    )


def _create_bucket_values(scenario: Scenario, bucket: str, total_bytes: int) -> list[Value]:
    generator = create_random(scenario.seed, f"sizes/{bucket}")
    values: list[Value] = []
    while total_bytes > 0:
        size = draw_size(generator, scenario.data.object_sizes)
        values.append(create_value(scenario.seed, f"{bucket}/{len(values):08}", 0, size))
        total_bytes -= size
    return values
