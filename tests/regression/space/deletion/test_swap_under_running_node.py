"""The files of deleted objects go although two disks swap their paths under a running node."""

import itertools
import time
from collections.abc import Callable
from pathlib import Path

from support.archival import BUCKET, upload_blocks
from support.background import repeat_in_background
from support.cluster import Cluster, wait_until
from support.disks import are_disks_up, get_disk_paths, list_disk_files, unplug_disk
from support.polling import poll_until
from support.s3 import delete_objects
from support.storage import wait_until_settled

NODE = "r0n0"
SWAP_INTERVAL_S = 14  # A node reads each disk's identity every 10 s.


def test_deleted_files_leave_swapped_disks(
    tmp_path: Path, start_cluster: Callable[..., Cluster]
) -> None:
    disks = get_disk_paths(tmp_path, [NODE], 2)
    first_path, second_path = disks[NODE]
    cluster = start_cluster(pack_objects=False, node_disks=disks)
    keys = iter(upload_blocks(cluster, [10_000] * 600))
    s3 = cluster.create_s3_client()
    with repeat_in_background(lambda: delete_objects(s3, BUCKET, itertools.islice(keys, 4)), 0.18):
        for _ in range(2):
            # The node notices the first disk's absence, but not the change at the second path.
            unplugged_path = unplug_disk(cluster, NODE, first_path)
            second_path.rename(first_path)
            unplugged_path.rename(second_path)
            time.sleep(SWAP_INTERVAL_S)
    delete_objects(s3, BUCKET, keys)
    wait_until(lambda: are_disks_up(cluster), "all disks are up")
    wait_until_settled(cluster)
    assert poll_until(lambda: not list_disk_files(first_path, second_path), 15)
