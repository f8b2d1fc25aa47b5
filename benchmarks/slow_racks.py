"""Measures how racks behind slow uplinks fill, and how fast one of them is retired.

    PYTHONPATH=tests python3 benchmarks/slow_racks.py fill
    PYTHONPATH=tests python3 benchmarks/slow_racks.py retire

Prints JSON lines. The cluster runs on loopback; the product alone paces its traffic to the declared
link rates, so customers' reads are not slowed.
"""

import argparse
import contextlib
import json
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path
from statistics import mean
from typing import Any

from support.archival import BUCKET, run_job, upload_blocks
from support.cluster import Cluster
from support.monitoring import wait_for_leases
from support.objects import verify_objects
from support.storage import list_blocks, list_stripes, wait_until_settled
from support.topology_file import edit_topology

NODES_PER_RACK = 4
BLOCK_BYTES = 64 * 1024
FAST_UPLINK = "200Mbit/s"
SLOW_UPLINK = "20Mbit/s"
SETTINGS = '[maintenance]\nrebalance_delay = "2s"'


@contextlib.contextmanager
def create_cluster(**topology: Any) -> Iterator[Cluster]:
    with tempfile.TemporaryDirectory() as directory:
        cluster = Cluster(
            Path(directory),
            nodes_per_rack=NODES_PER_RACK,
            uplink=FAST_UPLINK,
            pack_objects=False,
            **topology,
        )
        try:
            yield cluster
        finally:
            cluster.stop()


def list_nodes(rack: str) -> list[str]:
    return [f"{rack}n{index}" for index in range(NODES_PER_RACK)]


def time_drain(cluster: Cluster, rack: str, is_stopped: bool) -> dict[str, float]:
    """Draining a stopped rack is its rebuild, without the repair delay."""
    nodes = list_nodes(rack)
    copy_bytes = sum(
        block["length"]
        for block in list_blocks(cluster)
        for copy in block["copies"]
        if copy["node"] in nodes
    )
    assert copy_bytes > 0, f"{rack=} holds no copy: raise --blocks"
    if is_stopped:
        cluster.stop(*nodes)
    start_time = time.monotonic()
    cluster.run("drain", rack)
    return {"mib": round(copy_bytes / 2**20, 1), "s": round(time.monotonic() - start_time, 1)}


def measure_fill(arguments: argparse.Namespace) -> None:
    """Two of ten racks are slow. The rounds fill the cluster to 70%; then a fast rack is lost."""
    slow_racks = {"r8": SLOW_UPLINK, "r9": SLOW_UPLINK}
    stored_bytes = 1.4 * arguments.rounds * arguments.blocks * BLOCK_BYTES
    capacity = int(stored_bytes / 0.7 / (10 * NODES_PER_RACK))
    with create_cluster(
        rack_count=10,
        uplink_overrides=slow_racks,
        node_settings=f"capacity = {capacity}",
        settings=SETTINGS,
    ) as cluster:
        cluster.start()
        objects: dict[str, bytes] = {}
        for index in range(arguments.rounds):
            objects |= upload_blocks(cluster, [BLOCK_BYTES] * arguments.blocks, prefix=f"{index}/")
            job_s = run_job(cluster)["elapsed_s"]
            time.sleep(2)
            nodes = cluster.run_json("status")["nodes"]
            fills = {
                name: mean(
                    node["used_bytes"] / capacity
                    for node in nodes
                    if (node["rack"] in slow_racks) == is_slow
                )
                for name, is_slow in (("fast_fill", False), ("slow_fill", True))
            }
            rounded = {name: round(fill, 2) for name, fill in fills.items()}
            print(json.dumps({"round": index, "job_s": round(job_s, 1), **rounded}), flush=True)
        stripes = list_stripes(cluster)
        is_slow_piece = [[p["rack"] in slow_racks for p in stripe["pieces"]] for stripe in stripes]
        result = {
            "slow_pieces_per_stripe": round(mean(sum(row) for row in is_slow_piece), 2),
            "slow_blocks_per_stripe": round(mean(sum(row[:10]) for row in is_slow_piece), 2),
            "fast_rack_rebuild": time_drain(cluster, "r0", is_stopped=True),
        }
        verify_objects(cluster.create_s3_client(), BUCKET, objects)
        print(json.dumps(result))


def measure_retirement(arguments: argparse.Namespace, is_stopped: bool) -> dict[str, float]:
    """One rack becomes slow only after archival, so that it holds an equal share."""
    with create_cluster(rack_count=arguments.racks) as cluster:
        cluster.start()
        objects = upload_blocks(cluster, [arguments.block_kib * 1024] * arguments.blocks)
        run_job(cluster)
        sizes = [arguments.block_kib * 1024] * (arguments.blocks // 10)
        objects |= upload_blocks(cluster, sizes, prefix="replicated-")
        wait_until_settled(cluster)
        cluster.stop()
        rack = 'name = "r0"\nuplink = "{}"'
        edit_topology(
            cluster, lambda text: text.replace(rack.format(FAST_UPLINK), rack.format(SLOW_UPLINK))
        )
        cluster.start()
        wait_for_leases(cluster)
        result = time_drain(cluster, "r0", is_stopped)
        verify_objects(cluster.create_s3_client(), BUCKET, objects)
        return result


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("measurement", choices=["fill", "retire"])
    parser.add_argument("--blocks", type=int, default=1280, help="in all, or in each round")
    parser.add_argument("--rounds", type=int, default=8, help="of fill")
    parser.add_argument("--racks", type=int, default=8, help="of retire")
    parser.add_argument("--block-kib", type=int, default=512, help="of retire")
    arguments = parser.parse_args()
    if arguments.measurement == "fill":
        measure_fill(arguments)
        return
    drain, rebuild = (measure_retirement(arguments, is_stopped) for is_stopped in (False, True))
    print(json.dumps({"drain": drain, "rebuild": rebuild}))


if __name__ == "__main__":
    main()
