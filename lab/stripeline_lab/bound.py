"""The uplink bound: the time that the batch needs with every uplink at its cap."""

from collections import Counter
from collections.abc import Collection, Iterable, Mapping, Sequence

from .dataset import Value
from .scenario import Scenario

_THREE_RACK_WEIGHT = 0.2
_OTHER_WEIGHT = 0.3
_CROSSING_PARITY_COUNT = 3


def compute_rack_caps(scenario: Scenario) -> dict[str, float]:
    return {
        rack.name: (rack.link_share or scenario.archive.link_share) * rack.uplink_bytes_per_s
        for rack in scenario.racks
    }


def compute_locality_bound(
    values: Iterable[Value], replica_racks: Mapping[int, Collection[str]], caps: Mapping[str, float]
) -> float:
    """`replica_racks` gives the distinct racks of each value's replicas, by tag."""
    weighted_bytes: dict[float, float] = dict.fromkeys(caps.values(), 0.0)
    for value in values:
        racks = replica_racks[value.tag]
        weight = _THREE_RACK_WEIGHT if len(racks) >= 3 else _OTHER_WEIGHT
        weighted_bytes[max(caps[rack] for rack in racks)] += weight * value.size
    return max(
        sum(total for cap, total in weighted_bytes.items() if cap <= limit)
        / sum(cap for cap in caps.values() if cap <= limit)
        for limit in weighted_bytes
    )


def compute_dictated_bound(
    stripes: Iterable[Sequence[Value]],
    replica_racks: Mapping[int, Collection[str]],
    caps: Mapping[str, float],
) -> float:
    crossing_bytes = 0
    for members in stripes:
        bytes_by_rack: Counter[str] = Counter()
        for value in members:
            bytes_by_rack.update(dict.fromkeys(replica_racks[value.tag], value.size))
        sizes = [value.size for value in members]
        crossing_bytes += (
            sum(sizes) - max(bytes_by_rack.values()) + _CROSSING_PARITY_COUNT * max(sizes)
        )
    return crossing_bytes / sum(caps.values())
