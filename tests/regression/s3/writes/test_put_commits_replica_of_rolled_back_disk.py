"""A PUT does not count a replica that a disk rollback has shortened.

During the PUT, one disk of a running node becomes absent and returns with its contents from when
the first block was half written.
"""

import random
from collections.abc import Callable
from pathlib import Path

from support.archival import BUCKET
from support.cluster import Cluster, wait_until
from support.disks import (
    NO_SCRUB_SETTINGS,
    copy_running_disk,
    count_degraded_blocks,
    get_disk_paths,
    list_disk_files,
    unplug_disk,
    wait_for_disk_state,
    wait_for_reconcile,
    wait_until_idle,
)
from support.polling import poll_until
from support.raw_s3 import RawS3Client
from support.readability import list_unreadable_keys
from support.s3 import MIB
from support.storage import list_blocks
from support.streaming_put import StreamingPut

BLOCK_BYTES = 4 * MIB
SETTINGS = f'{NO_SCRUB_SETTINGS}[cluster]\nmax_block_size = "4MiB"'


def test_every_block_has_three_whole_replicas(
    tmp_path: Path, start_cluster: Callable[..., Cluster]
) -> None:
    disks = get_disk_paths(tmp_path, [f"r{rack}n0" for rack in range(4)], 2)
    nodes_by_path = {path: node for node, paths in disks.items() for path in paths}
    cluster = start_cluster(rack_count=4, node_disks=disks, settings=SETTINGS, pack_objects=False)
    body = random.Random(1).randbytes(2 * BLOCK_BYTES)
    put = StreamingPut(RawS3Client(cluster), f"/{BUCKET}/video", body)

    def wait_for_replicas(min_bytes: int) -> None:
        wait_until(
            lambda: len(list_disk_files(*nodes_by_path, min_bytes=min_bytes)) >= 3,
            f"three files of {min_bytes=}",
        )

    put.send_bytes(BLOCK_BYTES // 2)
    wait_for_replicas(BLOCK_BYTES // 2 + 1)
    path = list_disk_files(*nodes_by_path)[0].parents[2]
    node = nodes_by_path[path]
    snapshot_path = copy_running_disk(path, path.with_suffix(".snapshot"))
    put.send_bytes(BLOCK_BYTES // 2)
    wait_for_replicas(BLOCK_BYTES + 1)
    wait_until_idle(path)
    with put.send_in_background():
        unplug_disk(cluster, node, path)
        with wait_for_reconcile(cluster, node):
            snapshot_path.rename(path)
        wait_for_disk_state(cluster, node, path, "up")
    if put.finish_request().status_code != 200:
        assert RawS3Client(cluster).send_request("HEAD", f"/{BUCKET}/video").status_code == 404
        return

    poll_until(lambda: count_degraded_blocks(cluster, BLOCK_BYTES + 1) == 0, 20)
    assert count_degraded_blocks(cluster, BLOCK_BYTES + 1) == 0
    holders = [copy["node"] for copy in list_blocks(cluster)[0]["copies"]]
    cluster.stop(*[holder for holder in holders if holder != node][:2])
    assert list_unreadable_keys(cluster, {"video": body}) == []
