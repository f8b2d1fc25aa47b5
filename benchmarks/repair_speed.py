"""Times the repair of a lost node, and a drain, against the links' repair share.

    PYTHONPATH=tests python3 benchmarks/repair_speed.py

The cluster runs on loopback; the product alone paces its traffic to the declared link rates.
"""

import argparse
import tempfile
import time
from pathlib import Path

from support.cluster import Cluster, wait_until
from support.compaction import get_metric
from support.objects import upload_objects, verify_objects
from support.status_page import get_leader
from support.storage import list_blocks, wait_until_evacuated

BUCKET = "repair"
RACK_COUNT = 10
UPLINK_MBIT_S = 200
REPAIR_SHARE = 0.2
UPLINK_CAP = REPAIR_SHARE * UPLINK_MBIT_S * 1e6 / 8
SETTINGS = f"""
[archive]
link_share = 0.8
repair_share = {REPAIR_SHARE}
[maintenance]
repair_delay = "1s"
"""


def count_copy_bytes(cluster: Cluster, node: str) -> int:
    blocks = list_blocks(cluster)
    lengths = [b["length"] for b in blocks for copy in b["copies"] if copy["node"] == node]
    assert lengths, f"{node=} holds no copy: raise --blocks"
    return sum(lengths)


def print_result(name: str, copy_bytes: int, elapsed_s: float, reference_s: float) -> None:
    print(
        f"{name}: {copy_bytes / 2**20:.0f} MiB in {elapsed_s:.1f} s, reference {reference_s:.1f} s"
    )


def measure_loss(cluster: Cluster, name: str, node: str) -> None:
    """The reference is one crossing per copy, spread over all uplinks. A decode needs more."""
    copy_bytes = count_copy_bytes(cluster, node)
    leader = get_leader(cluster)
    lost_count = get_metric(cluster, leader, "repair_lost_nodes")
    cluster.stop(node)
    wait_until(
        lambda: get_metric(cluster, leader, "repair_lost_nodes") > lost_count, f"{node} is lost"
    )
    start_time = time.monotonic()
    wait_until_evacuated(cluster, {node})
    print_result(
        name, copy_bytes, time.monotonic() - start_time, copy_bytes / (RACK_COUNT * UPLINK_CAP)
    )


def measure_drain(cluster: Cluster, node: str) -> None:
    """The reference is each piece leaving through the node's uplink. Moves in its rack do not."""
    copy_bytes = count_copy_bytes(cluster, node)
    start_time = time.monotonic()
    cluster.run("drain", node)
    print_result(
        "drain of pieces", copy_bytes, time.monotonic() - start_time, copy_bytes / UPLINK_CAP
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--blocks", type=int, default=2000)
    parser.add_argument("--block-kib", type=int, default=512)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        uplink = f"{UPLINK_MBIT_S}Mbit/s"
        cluster = Cluster(
            Path(directory),
            rack_count=RACK_COUNT,
            nodes_per_rack=3,
            uplink=uplink,
            settings=SETTINGS,
            pack_objects=False,
        )
        try:
            cluster.start()
            s3 = cluster.create_s3_client()
            s3.create_bucket(Bucket=BUCKET)
            objects = upload_objects(s3, BUCKET, [arguments.block_kib * 1024] * arguments.blocks)
            measure_loss(cluster, "lost replicas", "r0n0")
            cluster.run("archive", "run", "--older-than", "0s")
            measure_loss(cluster, "lost pieces", "r1n0")
            measure_drain(cluster, "r2n0")
            verify_objects(s3, BUCKET, objects)
        finally:
            cluster.stop()


if __name__ == "__main__":
    main()
