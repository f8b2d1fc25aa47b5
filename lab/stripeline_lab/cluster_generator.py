"""Random clusters and nights, to find the scenarios on which archival is far from its bound."""

import math
import random
from typing import Any, NamedTuple

from .checks.reed_solomon import PIECE_COUNT
from .dataset import create_random
from .scenario import PLACEMENTS
from .units import BYTES_PER_MEGABIT, KIB, MIB

MIN_RACK_COUNT = 4
_MIN_BLOCK_COUNT = 6000
_BLOCKS_PER_RACK = 250
_NOMINAL_JOB_S = 80  # If every rack were fast and each stripe took three crossings.
_READ_BYTES = 128 * KIB
_DISK_ACCESS_MS = 8
_MAX_FAST_READ_LOAD = 0.3
_MAX_DISK_READ_LOAD = 0.15
_FAULT_TARGETS = {
    "kill": ("node:any", "node:busiest", "meta:leader", "archiver:leader"),
    "pause": ("node:any", "node:busiest"),
    "partition": ("node:busiest", "rack:any"),
    "slow-link": ("node:busiest", "rack:any"),
    "disk-fail": ("disk:any", "disk:busiest"),
    "disk-hang": ("disk:any", "disk:busiest"),
    "disk-slow": ("disk:any", "disk:busiest"),
}


class _Shape(NamedTuple):
    fast_count: int
    slow_count: int
    slow_speed: float  # A slow uplink's rate over a fast one's.


def _draw_log_uniform(generator: random.Random, minimum: float, maximum: float) -> float:
    return minimum * math.pow(maximum / minimum, generator.random())


def generate_cluster_scenario(seed: int, max_rack_count: int) -> dict[str, Any]:
    generator = create_random(seed, "cluster")
    rack_count = round(_draw_log_uniform(generator, MIN_RACK_COUNT, max_rack_count))
    pieces_per_rack = generator.choice(
        [count for count in (1, 2, 3, 4, 4) if count * rack_count > PIECE_COUNT]
    )
    slow_count = round(rack_count * generator.uniform(0.05, 0.4))
    shape = _Shape(rack_count - slow_count, slow_count, _draw_log_uniform(generator, 0.07, 0.7))
    cold_mib = max(_MIN_BLOCK_COUNT, _BLOCKS_PER_RACK * rack_count)
    link_share = generator.choice([0.2, 0.3, 0.4, 0.6])
    cold_megabits = cold_mib * MIB / BYTES_PER_MEGABIT
    uplink_mbit_s = 0.3 * cold_megabits / _NOMINAL_JOB_S / link_share / rack_count
    has_disks = generator.random() < 0.4
    racks = [
        _generate_racks(generator, count, uplink_mbit_s * speed, pieces_per_rack, has_disks)
        for count, speed in ((shape.fast_count, 1), (shape.slow_count, shape.slow_speed))
        if count
    ]
    data = {
        "cold_size": f"{cold_mib}MiB",
        "hot_size": f"{cold_mib // 8}MiB",
        "block_sizes": generator.choice(
            [[["1MiB", 1]], [["1MiB", 1]], [["1MiB", 0.7], ["16KiB..4MiB", 0.3]]]
        ),
        "placement": generator.choice([*PLACEMENTS, "two-rack", "three-rack"]),
        "link_aware": generator.random() < 0.3 or None,
        "node_skew": generator.choice([0, 0, 0.3]),
        "rack_skew": generator.choice([0, 0, 0.2]),
        "rack_skew_order": generator.choice(["random", "slow-first"]),
    }
    return {
        "name": f"cluster-{seed}",
        "seed": seed,
        "racks": racks,
        "data": data,
        "archive": {
            "link_share": link_share,
            "disk_share": generator.choice([0.3, 0.5]) if has_disks else None,
            "stripe_policy": generator.choice(["locality"] * 5 + ["sequential"]),
            "max_pieces_per_rack": pieces_per_rack,
        },
        "reads": _generate_reads(generator, shape, racks, data["placement"] == "two-rack"),
        "faults": _generate_faults(generator, has_disks),
    }


def _generate_racks(
    generator: random.Random, count: int, uplink_mbit_s: float, min_nodes: int, has_disks: bool
) -> dict[str, Any]:
    racks = {
        "count": count,
        "nodes_per_rack": generator.randint(max(min_nodes, 3), 7),
        "node_mbit_s": round(uplink_mbit_s * _draw_log_uniform(generator, 1, 20), 2),
        "uplink_mbit_s": round(uplink_mbit_s, 2),
    }
    if has_disks:
        racks["disks_per_node"] = generator.choice([1, 2, 4])
        racks["disk_access_ms"] = _DISK_ACCESS_MS
        racks["disk_mbyte_s"] = generator.choice([12, 25])
    return racks


def _generate_reads(
    generator: random.Random, shape: _Shape, racks: list[dict[str, Any]], is_two_rack: bool
) -> dict[str, Any]:
    """The blocks that exist only in slow racks put up to half of their rate on those uplinks."""
    rack_count = shape.fast_count + shape.slow_count
    limits = [_MAX_FAST_READ_LOAD * racks[0]["uplink_mbit_s"] * shape.fast_count]
    if shape.slow_count:
        # The margin covers rack skew, and the reads that a slow replica gets beside a fast one.
        slow_fraction = 1.3 * shape.slow_count / rack_count
        slow_reads = (
            slow_fraction ** (2 if is_two_rack else 3) + slow_fraction * shape.slow_speed**2
        )
        limits.append(0.5 * racks[1]["uplink_mbit_s"] * shape.slow_count / slow_reads)
    for kind in racks:
        if "disk_mbyte_s" in kind:
            read_s = _DISK_ACCESS_MS / 1e3 + _READ_BYTES / (kind["disk_mbyte_s"] * 1e6)
            disk_count = rack_count * kind["nodes_per_rack"] * kind["disks_per_node"]
            reads_per_s = _MAX_DISK_READ_LOAD * disk_count / read_s
            limits.append(reads_per_s * _READ_BYTES / BYTES_PER_MEGABIT)
    return {
        "mbit_s": round(min(limits) * generator.choice([0.1, 0.5, 1, 1]), 2),
        "sizes": [[f"{_READ_BYTES // KIB}KiB", 1]],
        "zipf": generator.choice([0.5, 0.8]),
        "cold_fraction": generator.choice([0.02, 0.2]),
    }


def _generate_faults(generator: random.Random, has_disks: bool) -> list[dict[str, Any]]:
    """Each fault ends within a fifth of the job, so the fault-free bound stays a fair measure."""
    kinds = [kind for kind in _FAULT_TARGETS if has_disks or not kind.startswith("disk")]
    return [
        {
            "at_s": round(generator.uniform(0, _NOMINAL_JOB_S), 1),
            "kind": kind,
            "target": generator.choice(_FAULT_TARGETS[kind]),
            "duration_s": round(generator.uniform(2, _NOMINAL_JOB_S / 5), 1),
            "factor": 0.1 if "slow" in kind else None,
        }
        for kind in generator.choices(kinds, k=generator.choice([0, 0, 1, 3]))
    ]
