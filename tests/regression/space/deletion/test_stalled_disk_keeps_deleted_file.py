"""The file of an open block that is deleted while its disk hangs goes when the disk answers."""

from collections.abc import Callable

from stripeline_lab.emulated_disk import EmulatedDisk
from support.archival import BUCKET, upload_blocks
from support.cluster import Cluster
from support.disks import list_disk_files, wait_for_disk_state
from support.polling import poll_until
from support.s3 import delete_objects
from support.storage import get_space

NODE = "r0n0"


def test_recovered_disk_becomes_empty(
    create_disk: Callable[..., EmulatedDisk], start_cluster: Callable[..., Cluster]
) -> None:
    disk = create_disk("disk")
    path = disk.mount_point
    cluster = start_cluster(node_disks={NODE: [path]})
    objects = upload_blocks(cluster, [1000])
    assert list_disk_files(path)
    # The restart of a voter makes the delete conditional.
    cluster.stop("meta4")
    cluster.start("meta4")
    disk.set_fault("hang")
    try:
        wait_for_disk_state(cluster, NODE, path, "stalled")
        delete_objects(cluster.create_s3_client(), BUCKET, objects)
        poll_until(lambda: get_space(cluster)["tombstoned_copy_count"] == 0, 20)
    finally:
        disk.set_fault("none")
    wait_for_disk_state(cluster, NODE, path, "up")
    assert poll_until(lambda: not list_disk_files(path), 60), get_space(cluster)
