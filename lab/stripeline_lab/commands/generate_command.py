"""`stripeline-lab generate`."""

import argparse
import random
from typing import Any

from ..cluster_generator import generate_cluster_scenario
from ..dataset import create_random
from ..scenario import FAULT_ROLES, PLACEMENTS, STRIPE_POLICIES
from ..toml_table import format_toml
from .arguments import Subparsers, add_command, add_max_racks_argument

_SCHEDULE_S = 60
_MEAN_FAULT_GAP_S = 3
_DAMAGING_KINDS = ("wipe", "rollback", "corrupt")
# The promises cover two damaged disks among the nodes and two among the metadata voters.
_MAX_DAMAGED_DISKS = 2
_TARGETS = (
    "node:any",
    "node:busiest",
    "rack:any",
    "meta:any",
    "meta:leader",
    "archiver:leader",
)


def define_commands(subparsers: Subparsers) -> None:
    parser = add_command(subparsers, "generate", print_scenario)
    parser.add_argument("--seed", type=int, required=True)
    parser.add_argument(
        "--kind",
        choices=("faults", "cluster"),
        default="faults",
        help="a small cluster with dense faults, or a cluster of any shape as in `survey`",
    )
    add_max_racks_argument(parser)


def print_scenario(arguments: argparse.Namespace) -> int:
    """Prints a scenario with random racks, policies and faults, all within the promises."""
    if arguments.kind == "cluster":
        print(format_toml(generate_cluster_scenario(arguments.seed, arguments.max_racks)), end="")
    else:
        print(generate_scenario(arguments.seed), end="")
    return 0


def generate_scenario(seed: int) -> str:
    generator = create_random(seed, "scenario")
    stripe_policy = generator.choice(STRIPE_POLICIES)
    racks = [
        {
            "count": count,
            "nodes_per_rack": generator.randint(3, 4),
            "node_mbit_s": 4 * uplink_mbit_s,
            "uplink_mbit_s": uplink_mbit_s,
        }
        for count, uplink_mbit_s in ((generator.randint(6, 9), 30), (generator.randint(1, 3), 12))
    ]
    return format_toml(
        {
            "name": f"generated-{seed}",
            "seed": seed,
            "racks": racks,
            "data": {
                # Enough to keep the job running through the schedule.
                "cold_size": "700MiB" if stripe_policy == "locality" else "250MiB",
                "hot_size": "32MiB",
                "block_sizes": [["256KiB", 0.7], ["1KiB..512KiB", 0.3]],
                "placement": generator.choice(PLACEMENTS),
                "node_skew": generator.choice([0, 0.4]),
            },
            "archive": {"link_share": generator.choice([0.3, 0.5]), "stripe_policy": stripe_policy},
            "reads": {
                "mbit_s": 15,
                "sizes": [["4KiB..64KiB", 1]],
                "zipf": 0.8,
                "cold_fraction": 0.8,
            },
            "writes": {
                "mbit_s": 2,
                # The higher rate empties stripes fast enough for compaction to run.
                "deletes_per_s": generator.choice([1, 12]),
                "overwrites_per_s": 2,
            },
            "faults": _generate_faults(generator),
        }
    )


def _generate_faults(generator: random.Random) -> list[dict[str, Any]]:
    """Faults overlap freely, except that those on one role follow each other."""
    faults = []
    damage_counts = {"node": 0, "meta": 0, "archiver": 0, "rack": _MAX_DAMAGED_DISKS}
    busy_until_s = dict.fromkeys(damage_counts, 0.0)
    at_s = 0.0
    while (at_s := at_s + generator.expovariate(1 / _MEAN_FAULT_GAP_S)) < _SCHEDULE_S:
        target = generator.choice(_TARGETS)
        role = target.partition(":")[0]
        if at_s < busy_until_s[role]:
            continue
        may_damage = damage_counts[role] < _MAX_DAMAGED_DISKS
        kind = generator.choice(
            [
                kind
                for kind, roles in FAULT_ROLES.items()
                if role in roles
                and kind not in ("disk-fail", "disk-hang", "disk-slow", "throttle")
                and (may_damage or kind not in _DAMAGING_KINDS)
            ]
        )
        duration_s = round(generator.uniform(0.5, 10), 1)
        busy_until_s[role] = at_s + duration_s
        damage_counts[role] += kind in _DAMAGING_KINDS
        may_be_two = target in ("node:any", "node:busiest", "meta:any")
        faults.append(
            {
                "at_s": round(at_s, 1),
                "kind": kind,
                "target": target,
                "count": 2 if may_be_two and kind not in _DAMAGING_KINDS else 1,
                "duration_s": duration_s,
                "factor": 0.1 if kind == "slow-link" else None,
                "one_way": generator.random() < 0.5 if kind == "partition" else None,
            }
        )
    return faults
