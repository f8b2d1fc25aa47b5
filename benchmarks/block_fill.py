"""Uploads photos to uneven buckets through many gateways, archives them, and prints a JSON line.

    PYTHONPATH=tests python3 benchmarks/block_fill.py --buckets 1000 --gateways 70 --groups 2

Blocks have 1 MiB, so that a gateway fills as many in this run as one of a large cluster does in the
ten minutes for which a block stays open. Every object is read back.
"""

import argparse
import json
import math
import random
import statistics
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from support.archival import run_job
from support.cluster import Cluster
from support.raw_s3 import RawS3Client
from support.s3 import KIB, MIB
from support.storage import get_space, list_blocks

CONTENT = random.Random(0).randbytes(MIB)
# For each metadata group, this makes new blocks reach their full size.
PRELOAD_BYTES = 130 * MIB
Photo = tuple[str, slice]  # The target, and its part of CONTENT.


def create_photos(arguments: argparse.Namespace) -> list[Photo]:
    generator = random.Random(arguments.seed)
    weights = [(1 + index) ** -arguments.zipf for index in range(arguments.buckets)]
    photos: list[Photo] = []
    for bucket in generator.choices(range(arguments.buckets), weights, k=arguments.objects):
        size = int(math.exp(generator.uniform(math.log(2 * KIB), math.log(100 * KIB))))
        offset = generator.randrange(MIB - size)
        photos.append((f"/bucket{bucket}/{len(photos)}", slice(offset, offset + size)))
    return photos


def measure_fill(cluster: Cluster, arguments: argparse.Namespace) -> dict[str, Any]:
    clients = [RawS3Client(cluster, gateway=x["name"]) for x in cluster.list_processes("gateway")]
    clients[0].send_requests(("PUT", f"/bucket{index}/") for index in range(arguments.buckets))
    preload_count = int(arguments.groups * PRELOAD_BYTES * arguments.preload) // MIB
    clients[0].send_requests(("PUT", f"/bucket0/large{x}", CONTENT) for x in range(preload_count))
    photos = create_photos(arguments)

    def transfer(index: int) -> None:
        own = photos[index :: len(clients)]
        requests = (("PUT", target, CONTENT[part]) for target, part in own)
        assert {x.status_code for x in clients[index].send_requests(requests, 1)} == {200}

    with ThreadPoolExecutor(len(clients)) as pool:
        list(pool.map(transfer, range(len(clients))))
    job = run_job(cluster)
    responses = clients[0].send_requests(("GET", target) for target, _ in photos)
    assert all(x.body == CONTENT[part] for x, (_, part) in zip(responses, photos))
    lengths = [block["length"] for block in list_blocks(cluster) if block["packed"]]
    space = get_space(cluster)
    # The preloaded blocks are equal, and would otherwise improve the result.
    preload_bytes = preload_count * MIB
    photo_bytes = space["object_bytes"] - preload_bytes
    return {
        "photo_mib": round(photo_bytes / MIB),
        "block_count": len(lengths),
        "mean_fill": round(statistics.mean(lengths) / MIB, 3),
        "stripe_count": space["stripe_count"],
        "replicated_block_count": space["replicated_block_count"],
        "archived_footprint": round(
            (space["archived_bytes"] + space["parity_bytes"] - 1.4 * preload_bytes)
            / (space["archived_bytes"] - preload_bytes),
            3,
        ),
        "job_s": round(job["elapsed_s"], 1),
        "footprint": round((space["live_copy_bytes"] - 1.4 * preload_bytes) / photo_bytes, 3),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--buckets", type=int, default=1000)
    parser.add_argument("--gateways", type=int, default=70)
    parser.add_argument("--groups", type=int, default=1)
    parser.add_argument("--objects", type=int, default=30_000)
    parser.add_argument("--zipf", type=float, default=1.0)
    parser.add_argument("--preload", type=float, default=1.0, help="scales the first upload")
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        topology = {"rack_count": 8, "nodes_per_rack": 2, "meta_group_count": arguments.groups}
        cluster = Cluster(Path(directory), **topology)
        settings = '[cluster]\nmax_block_size = "1MiB"\n[gateway]\nthreads = 1\n'
        for index in range(1, arguments.gateways):
            settings += f'[[gateways]]\nname = "gateway{index}"\nhost = "{cluster.host}"\n'
            settings += f"port = {5000 + 4 * index}\n"
        cluster.initialize(settings=settings, **topology)
        try:
            cluster.start()
            print(json.dumps(measure_fill(cluster, arguments)))
        finally:
            cluster.stop()


if __name__ == "__main__":
    main()
