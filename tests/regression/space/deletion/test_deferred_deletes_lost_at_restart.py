"""The files of objects that were deleted while a disk was absent leave it when it returns.

The disk returns with a restart of its node, as after a reboot.
"""

from collections.abc import Callable
from pathlib import Path

from support.archival import BLOCK_SIZE, BUCKET, upload_blocks
from support.cluster import Cluster
from support.disks import get_disk_paths, list_disk_files, unplug_disk
from support.polling import poll_until
from support.s3 import delete_objects
from support.storage import get_space

NODE = "r0n0"


def test_returned_disk_becomes_empty(tmp_path: Path, start_cluster: Callable[..., Cluster]) -> None:
    disks = get_disk_paths(tmp_path, [NODE], 2)
    path = disks[NODE][1]
    cluster = start_cluster(rack_count=4, node_disks=disks)
    objects = upload_blocks(cluster, [BLOCK_SIZE] * 60)
    unplugged_path = unplug_disk(cluster, NODE, path)
    delete_objects(cluster.create_s3_client(), BUCKET, objects)
    poll_until(lambda: get_space(cluster)["tombstoned_copy_count"] == 0, 15)
    cluster.stop(NODE)
    unplugged_path.rename(path)
    cluster.start(NODE)
    assert poll_until(lambda: not list_disk_files(path), 20)
