"""Repair copies from a read-only disk that holds a block's last replica."""

from collections.abc import Callable

from stripeline_lab.emulated_disk import EmulatedDisk
from support.archival import upload_blocks
from support.cluster import Cluster, wait_until
from support.disks import get_disk_state, list_holders
from support.monitoring import list_names
from support.polling import poll_until
from support.readability import list_unreadable_keys

NODE = "r0n0"


def test_last_replica_on_read_only_disk_is_copied(
    create_disk: Callable[..., EmulatedDisk], start_cluster: Callable[..., Cluster]
) -> None:
    disk = create_disk("disk")
    cluster = start_cluster(
        rack_count=6,
        pack_objects=False,
        node_disks={NODE: [disk.mount_point]},
        settings='[maintenance]\nrepair_delay = "2s"',
    )
    objects = upload_blocks(cluster, [20_000] * 60)
    holders = next(nodes for nodes in list_holders(cluster) if NODE in nodes)
    archivers = list_names(cluster, "archiver")
    cluster.stop(*archivers, *holders - {NODE})  # No repair starts before the disk has failed.
    disk.set_fault("read-only")

    def provoke_failure() -> bool:
        upload_blocks(cluster, [20_000] * 5, prefix="later-")
        return get_disk_state(cluster, NODE, disk.mount_point) == "failed"

    wait_until(provoke_failure, "the disk fails")
    cluster.start(*archivers)
    assert poll_until(lambda: holders not in list_holders(cluster), 30)
    assert list_unreadable_keys(cluster, objects) == []
