"""Runs simulated weeks on real processes and in the model, and prints the model's errors.

    PYTHONPATH=tests python3 benchmarks/timeline_check.py --mix media --seed 1

Each day deletes a random fraction of the objects, uploads, archives and waits for compaction. The
mixes are those of compaction.py. Its links are not shaped, so it checks space and bytes, not times.
"""

import argparse
import json
import math
import random
import subprocess
import tempfile
from collections import Counter
from pathlib import Path
from statistics import mean

from compaction import MIXES, describe_stripes, draw_sizes, print_figures, read_counters
from support import archival
from support.cluster import STRIPELINE, Cluster
from support.compaction import wait_for_compaction
from support.objects import verify_objects
from support.s3 import MIB, delete_objects

TIMEOUT_S = 3600


def format_scenario(arguments: argparse.Namespace) -> str:
    # A scenario weighs its ranges by count.
    sizes = [
        [f"{low}B..{high}B", 1e6 * fraction * math.log(high / low) / (high - low)]
        for (low, high), fraction in MIXES[arguments.mix].byte_fractions.items()
    ]
    return f"""name = "check"
seed = {arguments.seed}
[[racks]]
count = {arguments.racks}
nodes_per_rack = {arguments.nodes_per_rack}
node_mbit_s = 25000
uplink_mbit_s = 10000
disk_size = "100GB"
[data]
cold_size = "{arguments.daily_mib}MiB"
object_sizes = {json.dumps(sizes)}
max_block_size = "{arguments.max_block_size}"
placement = "three-rack"
[timeline]
days = {arguments.days}
archived_size = "{arguments.initial_mib}MiB"
deleted_fraction = {arguments.deleted_fraction}
deleted_within = "1d"
compaction_threshold = {arguments.threshold}
"""


def run_model(directory: Path, arguments: argparse.Namespace) -> list[dict[str, float]]:
    path = directory / "scenario.toml"
    path.write_text(format_scenario(arguments))
    report = json.loads(subprocess.check_output([STRIPELINE, "simulate", path, "--json"]))
    return [
        {
            "footprint": day["archived_footprint"],
            "stripe_count": day["stripes"],
            "deleted": day["deleted_bytes"],
            "rewritten": day["rewritten_bytes"],
            "cross_rack": day["cross_rack_bytes"]["compaction"],
        }
        for day in report["days"]
    ]


def run_processes(cluster: Cluster, arguments: argparse.Namespace) -> list[dict[str, float]]:
    generator = random.Random(arguments.seed)
    objects: dict[str, bytes] = {}

    def upload_and_archive(day: int, size_mib: int) -> None:
        sizes = draw_sizes(generator, MIXES[arguments.mix], size_mib * MIB)
        objects.update(archival.upload_blocks(cluster, sizes, prefix=f"{day}/"))
        archival.run_job(cluster)

    upload_and_archive(0, arguments.initial_mib)
    days = []
    for day in range(1, arguments.days + 1):
        before = read_counters(cluster)
        keys = [key for key in objects if generator.random() < arguments.deleted_fraction]
        deleted_bytes = sum(len(objects.pop(key)) for key in keys)
        delete_objects(cluster.create_s3_client(), archival.BUCKET, keys)
        upload_and_archive(day, arguments.daily_mib)
        wait_for_compaction(cluster, TIMEOUT_S)
        traffic = read_counters(cluster)
        traffic.subtract(before)
        days.append(describe_stripes(cluster) | dict(traffic) | {"deleted": deleted_bytes})
        print_figures({"day": day} | days[-1])
    verify_objects(cluster.create_s3_client(), archival.BUCKET, objects)
    return days


def summarize_days(days: list[dict[str, float]]) -> dict[str, float]:
    """The footprint is the mean of the second half of the days."""
    totals: Counter[str] = Counter()
    for day in days:
        totals.update(day)
    return {
        "footprint": mean(day["footprint"] for day in days[len(days) // 2 :]),
        "last_stripe_count": days[-1]["stripe_count"],
        "rewritten_per_deleted_byte": totals["rewritten"] / totals["deleted"],
        "cross_rack_per_deleted_byte": totals["cross_rack"] / totals["deleted"],
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--mix", choices=MIXES, default="media")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--days", type=int, default=21)
    parser.add_argument("--initial-mib", type=int, default=512)
    parser.add_argument("--daily-mib", type=int, default=24)
    parser.add_argument("--deleted-fraction", type=float, default=0.04, help="in a day")
    parser.add_argument("--threshold", type=float, default=0.2)
    parser.add_argument("--racks", type=int, default=12)
    parser.add_argument("--nodes-per-rack", type=int, default=4)
    parser.add_argument("--max-block-size", default="256KiB")
    arguments = parser.parse_args()
    settings = f"""[cluster]
max_block_size = "{arguments.max_block_size}"
[maintenance]
compaction_interval = "500ms"
compaction_threshold = {arguments.threshold}"""
    with tempfile.TemporaryDirectory() as directory:
        model = summarize_days(run_model(Path(directory), arguments))
        cluster = Cluster(
            Path(directory) / "cluster",
            rack_count=arguments.racks,
            nodes_per_rack=arguments.nodes_per_rack,
            node_link="25Gbit/s",
            settings=settings,
        )
        try:
            cluster.start()
            real = summarize_days(run_processes(cluster, arguments))
        finally:
            cluster.stop()
    for name, value in real.items():
        error = model[name] / value - 1
        print(f"{name}: real={value:.3f} model={model[name]:.3f} error={error:+.1%}")


if __name__ == "__main__":
    main()
