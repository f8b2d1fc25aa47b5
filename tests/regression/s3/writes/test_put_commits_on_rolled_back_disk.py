"""A PUT does not count replicas whose files a disk lost in a rollback under a running node."""

import random
from collections.abc import Callable
from pathlib import Path

from support.archival import BUCKET, upload_blocks
from support.cluster import Cluster, wait_until
from support.disks import (
    NO_SCRUB_SETTINGS,
    copy_running_disk,
    count_degraded_blocks,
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
from support.streaming_put import StreamingPut

NODE = "r0n0"


def test_put_during_disk_rollback_survives_two_node_losses(
    tmp_path: Path, start_cluster: Callable[..., Cluster]
) -> None:
    path = tmp_path / "disk"
    cluster = start_cluster(node_disks={NODE: [path]}, settings=NO_SCRUB_SETTINGS)
    upload_blocks(cluster, [100_000] * 20)
    snapshot_path = copy_running_disk(path, path.with_suffix(".snapshot"))
    body = random.Random(1).randbytes(24 * MIB)
    put = StreamingPut(RawS3Client(cluster), f"/{BUCKET}/video", body)
    put.send_bytes(10 * MIB)
    wait_until(lambda: len(list_disk_files(path)) >= 25, "the PUT reaches the disk")
    wait_until_idle(path)
    with put.send_in_background():
        unplug_disk(cluster, NODE, path)
        with wait_for_reconcile(cluster, NODE):
            snapshot_path.rename(path)
        wait_for_disk_state(cluster, NODE, path, "up")
    if put.finish_request().status_code != 200:
        assert RawS3Client(cluster).send_request("HEAD", f"/{BUCKET}/video").status_code == 404
        return

    poll_until(lambda: count_degraded_blocks(cluster) == 0, 20)
    assert count_degraded_blocks(cluster) == 0
    cluster.stop("r1n0", "r2n0")
    assert list_unreadable_keys(cluster, {"video": body}) == []
