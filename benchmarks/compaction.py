"""Archives photos, deletes a random 20% three times, and measures footprint and traffic.

    PYTHONPATH=tests python3 benchmarks/compaction.py --seed 1

The footprint is the space that the file system has allocated to the nodes' files, divided by the
bytes of the remaining objects. Every remaining byte is read back after each round.
"""

import argparse
import contextlib
import json
import math
import random
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from support import archival
from support.cluster import Cluster
from support.compaction import delete_sample, get_metric, wait_for_compaction
from support.objects import verify_objects
from support.s3 import KIB, MIB
from support.status_page import get_leader
from support.storage import get_space, list_piece_files, run_fsck, wait_until_settled

# Thumbnails, photos and clips: log-uniform size ranges, and their fractions of the objects.
SIZE_WEIGHTS = {(KIB, 32 * KIB): 0.8, (32 * KIB, 512 * KIB): 0.196, (MIB, 16 * MIB): 0.004}
DELETED_FRACTION = 0.2
SENT_BYTES = 'node_transferred_bytes_total{class="repair",direction="out"}'
TIMEOUT_S = 3600


def draw_sizes(seed: int, total_bytes: int) -> list[int]:
    generator = random.Random(seed)
    sizes = []
    while total_bytes > 0:
        [(low, high)] = generator.choices(list(SIZE_WEIGHTS), list(SIZE_WEIGHTS.values()))
        sizes.append(int(math.exp(generator.uniform(math.log(low), math.log(high)))))
        total_bytes -= sizes[-1]
    return sizes


def measure_allocated_bytes(cluster: Cluster) -> int:
    allocated_bytes = 0
    for path in list_piece_files(cluster):
        with contextlib.suppress(FileNotFoundError):
            allocated_bytes += 512 * path.stat().st_blocks
    return allocated_bytes


def get_footprint(byte_count: int, objects: dict[str, bytes]) -> float:
    return round(byte_count / sum(map(len, objects.values())), 3)


def read_counters(cluster: Cluster) -> list[float]:
    leader = get_leader(cluster)
    nodes = cluster.list_processes("node")
    return [
        get_metric(cluster, leader, "compaction_rewritten_bytes_total"),
        get_metric(cluster, leader, "compaction_cross_rack_bytes_total"),
        sum(get_metric(cluster, node["name"], SENT_BYTES) for node in nodes),
    ]


def run_round(cluster: Cluster, objects: dict[str, bytes]) -> dict[str, float]:
    before = read_counters(cluster)
    initial_bytes = measure_allocated_bytes(cluster)
    delete_sample(cluster, archival.BUCKET, objects, DELETED_FRACTION)
    peak_bytes = peak_tombstoned_bytes = 0
    with ThreadPoolExecutor(1) as pool:
        compaction = pool.submit(wait_for_compaction, cluster, TIMEOUT_S)
        while not compaction.done():
            peak_bytes = max(peak_bytes, measure_allocated_bytes(cluster))
            tombstoned_bytes = get_space(cluster)["tombstoned_copy_bytes"]
            peak_tombstoned_bytes = max(peak_tombstoned_bytes, tombstoned_bytes)
        compaction.result()
    rewritten, cross_rack, sent = (new - old for new, old in zip(read_counters(cluster), before))
    verify_objects(cluster.create_s3_client(), archival.BUCKET, objects)
    return {
        "footprint_without_compaction": get_footprint(initial_bytes, objects),
        "peak_footprint": get_footprint(peak_bytes, objects),
        "peak_tombstoned_footprint": get_footprint(peak_tombstoned_bytes, objects),
        "footprint": get_footprint(measure_allocated_bytes(cluster), objects),
        "rewritten_mib": round(rewritten / MIB),
        "cross_rack_payload_per_byte": round(cross_rack / max(rewritten, 1), 3),
        # Counted by the nodes. It includes transfers within a rack.
        "sent_per_byte": round(sent / max(rewritten, 1), 3),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--size-mib", type=int, default=1024)
    parser.add_argument("--racks", type=int, default=20)
    parser.add_argument("--nodes-per-rack", type=int, default=5)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--max-block-size", default="1MiB")
    parser.add_argument("--setting", action="append", default=[], help="a line of [maintenance]")
    arguments = parser.parse_args()
    settings = ["[cluster]", f'max_block_size = "{arguments.max_block_size}"', "[maintenance]"]
    with tempfile.TemporaryDirectory() as directory:
        cluster = Cluster(
            Path(directory),
            rack_count=arguments.racks,
            nodes_per_rack=arguments.nodes_per_rack,
            node_link="25Gbit/s",
            settings="\n".join(settings + arguments.setting),
        )
        try:
            cluster.start()
            sizes = draw_sizes(arguments.seed, arguments.size_mib * MIB)
            objects = archival.upload_blocks(cluster, sizes, prefix=f"{arguments.seed}/photo-")
            archival.run_job(cluster)
            wait_until_settled(cluster)
            footprint = get_footprint(measure_allocated_bytes(cluster), objects)
            print(json.dumps({"object_count": len(objects), "footprint": footprint}), flush=True)
            for _ in range(arguments.rounds):
                print(json.dumps(run_round(cluster, objects)), flush=True)
            assert read_counters(cluster)[0] > 0, "compaction rewrote nothing: raise --size-mib"
            assert run_fsck(cluster)["problems"] == []
            cluster.stop(*(f"r0n{index}" for index in range(arguments.nodes_per_rack)))
            verify_objects(cluster.create_s3_client(), archival.BUCKET, objects)
            print("fsck found no problem, and every byte is exact with one rack down")
        finally:
            cluster.stop()


if __name__ == "__main__":
    main()
