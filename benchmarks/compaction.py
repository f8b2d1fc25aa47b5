"""Runs rounds of uploads, archival and random deletes, and measures footprint and traffic.

    PYTHONPATH=tests python3 benchmarks/compaction.py --mix media --seed 1

`media` is a year of photos and videos in twelve rounds, at 1/256 of the real sizes: it starts
empty, and a quarter of all uploads is deleted by its end. `small` is the worst case: small objects
die at random as fast as they arrive. The footprint is that of the stripes, by the space counters.
Every remaining byte is read back at the end, with one rack down.
"""

import argparse
import json
import math
import random
import tempfile
import time
from collections import Counter
from pathlib import Path
from typing import NamedTuple

from support import archival
from support.cluster import Cluster
from support.compaction import get_metric, wait_for_compaction
from support.objects import verify_objects
from support.s3 import KIB, MIB, delete_objects
from support.status_page import get_leader
from support.storage import get_space, list_stripes, run_fsck, wait_until_settled


class Mix(NamedTuple):
    byte_fractions: dict[tuple[int, int], float]  # By log-uniform range of sizes.
    round_count: int
    deleted_fraction: float  # Of the objects, in each round.
    is_growing: bool  # Otherwise a round uploads as much as the last one has deleted.


MIXES = {
    "media": Mix({(4 * KIB, 64 * KIB): 0.3, (80 * KIB, 8 * MIB): 0.7}, 12, 0.045, True),
    "small": Mix({(4 * KIB, 64 * KIB): 1.0}, 24, 0.08, False),
}
COUNTERS = {
    "rewritten": "compaction_rewritten_bytes_total",
    "cross_rack": "compaction_cross_rack_bytes_total",
}
TIMEOUT_S = 3600


def draw_sizes(generator: random.Random, mix: Mix, total_bytes: int) -> list[int]:
    sizes = []
    for (low, high), fraction in mix.byte_fractions.items():
        remaining_bytes = fraction * total_bytes
        while remaining_bytes > 0:
            sizes.append(int(math.exp(generator.uniform(math.log(low), math.log(high)))))
            remaining_bytes -= sizes[-1]
    generator.shuffle(sizes)
    return sizes


def read_counters(cluster: Cluster) -> Counter[str]:
    leader = get_leader(cluster)
    return Counter({name: int(get_metric(cluster, leader, key)) for name, key in COUNTERS.items()})


def describe_stripes(cluster: Cluster) -> dict[str, float]:
    space = get_space(cluster)
    data_bytes, deleted_bytes = space["archived_bytes"], space["deleted_archived_bytes"]
    stripes = list_stripes(cluster)
    layouts = [Counter(piece["rack"] for piece in stripe["pieces"]) for stripe in stripes]
    return {
        "footprint": (data_bytes + space["parity_bytes"]) / (data_bytes - deleted_bytes),
        "deleted_fraction": deleted_bytes / data_bytes,
        "parity_fraction": space["parity_bytes"] / data_bytes,
        "stripe_count": len(layouts),
        "racks_per_stripe": sum(map(len, layouts)) / len(layouts),
        "four_in_rack_fraction": sum(max(item.values()) == 4 for item in layouts) / len(layouts),
    }


def print_figures(figures: dict[str, float]) -> None:
    print(json.dumps({name: round(value, 3) for name, value in figures.items()}), flush=True)


def run_rounds(cluster: Cluster, arguments: argparse.Namespace) -> dict[str, bytes]:
    """Returns the remaining objects. The last line that it prints covers the second half."""
    mix = MIXES[arguments.mix]
    generator = random.Random(arguments.seed)
    round_count = arguments.rounds or mix.round_count
    objects: dict[str, bytes] = {}
    totals: Counter[str] = Counter()
    footprints = []
    for index in range(round_count):
        total_bytes = arguments.size_mib * MIB
        missing_bytes = total_bytes - sum(map(len, objects.values()))
        upload_bytes = total_bytes // round_count if mix.is_growing else missing_bytes
        sizes = draw_sizes(generator, mix, upload_bytes)
        objects |= archival.upload_blocks(cluster, sizes, prefix=f"{index}/")
        archival.run_job(cluster)
        before, start_time = read_counters(cluster), time.monotonic()
        keys = [key for key in objects if generator.random() < mix.deleted_fraction]
        deleted_bytes = sum(len(objects.pop(key)) for key in keys)
        delete_objects(cluster.create_s3_client(), archival.BUCKET, keys)
        wait_for_compaction(cluster, TIMEOUT_S)
        traffic = read_counters(cluster) - before + Counter(deleted=deleted_bytes)
        figures = describe_stripes(cluster)
        if 2 * index >= round_count:
            totals += traffic
            footprints.append(figures["footprint"])
        traffic_mib = {f"{name}_mib": value / MIB for name, value in traffic.items()}
        print_figures(figures | traffic_mib | {"compaction_s": time.monotonic() - start_time})
    assert read_counters(cluster)["rewritten"] > 0, "compaction rewrote nothing: raise --size-mib"
    print_figures(
        {f"{name}_per_deleted_byte": totals[name] / totals["deleted"] for name in COUNTERS}
        | {"mean_footprint": sum(footprints) / len(footprints)}
    )
    return objects


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--mix", choices=MIXES, default="media")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--size-mib", type=int, default=1024)
    parser.add_argument("--racks", type=int, default=12)
    parser.add_argument("--nodes-per-rack", type=int, default=5)
    parser.add_argument("--uplink", default="10Gbit/s")
    parser.add_argument("--rounds", type=int)
    parser.add_argument("--max-block-size", default="256KiB")
    parser.add_argument("--setting", action="append", default=[], help="a line of [maintenance]")
    arguments = parser.parse_args()
    settings = ["[cluster]", f'max_block_size = "{arguments.max_block_size}"', "[maintenance]"]
    settings += ['compaction_interval = "500ms"', *arguments.setting]
    with tempfile.TemporaryDirectory() as directory:
        cluster = Cluster(
            Path(directory),
            rack_count=arguments.racks,
            nodes_per_rack=arguments.nodes_per_rack,
            node_link="25Gbit/s",
            uplink=arguments.uplink,
            settings="\n".join(settings),
        )
        try:
            cluster.start()
            objects = run_rounds(cluster, arguments)
            wait_until_settled(cluster)
            assert run_fsck(cluster)["problems"] == []
            cluster.stop(*(f"r0n{index}" for index in range(arguments.nodes_per_rack)))
            verify_objects(cluster.create_s3_client(), archival.BUCKET, objects)
            print("fsck found no problem, and every byte is exact with one rack down")
        finally:
            cluster.stop()


if __name__ == "__main__":
    main()
