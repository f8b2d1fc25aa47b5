"""The objects of a scenario. Their bytes are regenerated from the seed and never stored.

A value is identified by a 64-bit tag. Word `i` of the value is `tag * base[i]` modulo 2^64, where
`base` is a fixed pseudo-random table with `base[0] = 1`. So a value starts with its own tag, a
file on disk can be identified and verified without metadata, and any range costs one
multiplication per word.
"""

import functools
import hashlib
import math
import random
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
import numpy.typing as npt

from .scenario import Scenario, SizeClass

TAG_BYTES = 8
COLD_BUCKET = "cold"
HOT_BUCKET = "hot"


class Value(NamedTuple):
    """One version of one object. Every object is a single block."""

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
    words = _get_base_words(end_word.bit_length())[first_word:end_word] * np.uint64(tag)
    return words.view(np.uint8)[skipped_bytes : skipped_bytes + length].tobytes()


@functools.cache
def _get_base_words(log2_count: int) -> npt.NDArray[np.uint64]:
    """Returns 2^log2_count words. A shorter table is a prefix of a longer one."""
    words = np.frombuffer(
        hashlib.shake_128(b"stripeline-lab").digest(TAG_BYTES << log2_count), dtype=np.uint64
    ).copy()
    words[0] = 1
    return words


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
