"""Placement skew. The model ranks nodes the same way, so one seed gives both the same weights."""

import itertools
import math
from collections.abc import Iterable, Iterator
from typing import TypeVar

from .scenario import Scenario

T = TypeVar("T")

_WORD_MASK = 2**64 - 1


def _mix_bits(value: int) -> int:
    """The SplitMix64 output function."""
    value = (value + 0x9E3779B97F4A7C15) & _WORD_MASK
    value = ((value ^ (value >> 30)) * 0xBF58476D1CE4E5B9) & _WORD_MASK
    value = ((value ^ (value >> 27)) * 0x94D049BB133111EB) & _WORD_MASK
    return value ^ (value >> 31)


def _shuffle_items(items: Iterable[T], random_words: Iterator[int]) -> list[T]:
    order = list(items)
    for count in range(len(order), 1, -1):
        index = next(random_words) % count
        order[count - 1], order[index] = order[index], order[count - 1]
    return order


def compute_placement_weights(scenario: Scenario) -> dict[str, float]:
    """Returns each node's relative chance to receive a replica: Zipf by node times by rack."""
    data = scenario.data
    random_words = map(_mix_bits, itertools.count(_mix_bits(scenario.seed)))
    racks = _shuffle_items(scenario.racks, random_words)
    if data.rack_skew_order != "random":
        is_fast_first = data.rack_skew_order == "fast-first"
        racks.sort(key=lambda rack: rack.uplink_bytes_per_s, reverse=is_fast_first)
    weights = {
        name: math.pow(rank + 1, -data.rack_skew)
        for rank, rack in enumerate(racks)
        for name in rack.node_names
    }
    node_names = (name for rack in scenario.racks for name in rack.node_names)
    for rank, name in enumerate(_shuffle_items(node_names, random_words)):
        weights[name] *= math.pow(rank + 1, -data.node_skew)
    return weights
