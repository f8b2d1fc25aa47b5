"""The uplink bound: the time that the batch needs with every uplink at its cap."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping, Sequence
from typing import NamedTuple

from .checks.coverage import Coverage
from .dataset import Value
from .errors import LabError
from .inventory import StoredFile
from .scenario import Scenario

_THREE_RACK_WEIGHT = 0.2
_OTHER_WEIGHT = 0.3
_CROSSING_PARITY_COUNT = 3


class PlacedBlock(NamedTuple):
    size: int
    racks: tuple[str, ...]  # Of each replica.


class Outage(NamedTuple):
    target: str
    start_s: float
    end_s: float


def find_placed_blocks(
    files: Iterable[StoredFile], values: Iterable[Value], racks: Mapping[str, str]
) -> dict[tuple[str, str], PlacedBlock]:
    """Returns the blocks that hold `values`, with the bytes of those as their size."""
    coverage = Coverage(((file.block, file.node), file.fragments) for file in files)
    sizes: Counter[tuple[str, str]] = Counter()
    nodes = defaultdict(set)
    for value, length, copies in coverage.list_segments(values):
        if not copies:
            raise LabError(f"key={value.key} was loaded, but no piece file holds its bytes")
        for block, node in copies:
            nodes[block].add(node)
        # A repeated upload leaves a range in two blocks.
        sizes[max(copies)[0]] += length
    return {
        block: PlacedBlock(sizes[block], tuple(racks[node] for node in block_nodes))
        for block, block_nodes in nodes.items()
    }


def compute_rack_caps(scenario: Scenario) -> dict[str, float]:
    return {
        rack.name: (rack.link_share or scenario.archive.link_share) * rack.uplink_bytes_per_s
        for rack in scenario.racks
    }


def compute_locality_bound(blocks: Iterable[PlacedBlock], caps: Mapping[str, float]) -> float:
    weighted_bytes: dict[float, float] = dict.fromkeys(caps.values(), 0.0)
    for size, racks in blocks:
        weight = _THREE_RACK_WEIGHT if len(set(racks)) >= 3 else _OTHER_WEIGHT
        weighted_bytes[max(caps[rack] for rack in racks)] += weight * size
    return max(
        sum(total for cap, total in weighted_bytes.items() if cap <= limit)
        / sum(cap for cap in caps.values() if cap <= limit)
        for limit in weighted_bytes
    )


def extend_bound(bound_s: float, caps: Mapping[str, float], outages: Sequence[Outage]) -> float:
    """Returns when the racks outside `outages` have carried what all `caps` carry in `bound_s`."""
    remaining_bytes = bound_s * sum(caps.values())
    limits = {max(limit, 0) for outage in outages for limit in (outage.start_s, outage.end_s)}
    times = sorted(limits | {0, math.inf})
    for start_s, end_s in zip(times, times[1:]):
        down_racks = {item.target for item in outages if item.start_s <= start_s < item.end_s}
        if rate := sum(cap for rack, cap in caps.items() if rack not in down_racks):
            if remaining_bytes <= rate * (end_s - start_s):
                return start_s + remaining_bytes / rate
            remaining_bytes -= rate * (end_s - start_s)
    return math.inf


def compute_fixed_stripe_bound(
    stripes: Iterable[Sequence[PlacedBlock]],
    caps: Mapping[str, float],
) -> float:
    crossing_bytes = 0
    for members in stripes:
        bytes_by_rack: Counter[str] = Counter()
        for block in members:
            bytes_by_rack.update(dict.fromkeys(block.racks, block.size))
        sizes = [block.size for block in members]
        crossing_bytes += (
            sum(sizes) - max(bytes_by_rack.values()) + _CROSSING_PARITY_COUNT * max(sizes)
        )
    return crossing_bytes / sum(caps.values())
