"""A PUT in progress does not commit onto a drained disk, which `disk remove` would then lose.

Two nodes get a new disk, and their old ones are retired as docs/disks.md describes. While the
drains wait for the PUT, the nodes restart one at a time.
"""

import random
import shutil
from collections.abc import Callable
from pathlib import Path

from support.archival import BUCKET, upload_blocks
from support.cluster import Cluster, wait_until
from support.disks import (
    count_degraded_blocks,
    get_disk_paths,
    get_disk_state,
    list_disk_files,
    wait_for_disk_state,
)
from support.monitoring import get_status_line, wait_for_leases
from support.polling import poll_until
from support.processes import run_with_timeout
from support.raw_s3 import RawS3Client
from support.readability import list_unreadable_keys
from support.s3 import MIB
from support.storage import list_blocks, list_piece_files
from support.streaming_put import StreamingPut

NODES = ("r0n0", "r1n0")  # Of four, so every block has a replica on one of them.
DOWNTIME_S = 7


def test_removing_drained_disks_loses_no_replica(
    tmp_path: Path, start_cluster: Callable[..., Cluster]
) -> None:
    disks = get_disk_paths(tmp_path, NODES, 2)
    cluster = start_cluster(rack_count=4, node_disks={node: disks[node][:1] for node in NODES})
    objects = upload_blocks(cluster, [100_000] * 20)
    body = random.Random(1).randbytes(16 * MIB)
    put = StreamingPut(RawS3Client(cluster), f"/{BUCKET}/video", body)
    put.send_bytes(6 * MIB + 1000)

    with put.send_in_background():
        old_paths = [paths[0] for paths in disks.values()]
        wait_until(
            lambda: len(list_piece_files(cluster) + list_disk_files(*old_paths)) >= 3 * 24,
            "four new blocks",
        )
        for node, (old_path, new_path) in disks.items():
            new_path.mkdir()
            cluster.run("disk", "add", node, new_path)
            wait_for_disk_state(cluster, node, new_path, "up")
            cluster.run("drain", node, "--disk", old_path, "--no-wait")
        wait_until(lambda: "-disk0/" not in str(list_blocks(cluster)), "the committed copies move")
        for node, (old_path, _) in disks.items():
            cluster.stop(node)
            poll_until(lambda: get_disk_state(cluster, node, old_path) == "drained", DOWNTIME_S)
            cluster.start(node)
        wait_for_leases(cluster)
    if put.finish_request().status_code == 200:
        objects["video"] = body

    for node, (old_path, _) in disks.items():
        run_with_timeout(cluster, "drain", node, "--disk", old_path, timeout_s=30)
        if cluster.run("disk", "remove", node, old_path, check=False).returncode == 0:
            shutil.rmtree(old_path, ignore_errors=True)
    wait_until(lambda: get_status_line(cluster, "Redundancy") == "full", "full redundancy")
    poll_until(lambda: count_degraded_blocks(cluster) == 0, 5)
    assert count_degraded_blocks(cluster) == 0
    assert list_unreadable_keys(cluster, objects) == []
