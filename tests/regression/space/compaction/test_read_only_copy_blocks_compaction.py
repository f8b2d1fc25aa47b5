"""A stripe is retired although its last block is on a read-only disk and cannot move."""

from collections.abc import Callable

from stripeline_lab.emulated_disk import EmulatedDisk
from support.archival import BUCKET, run_job, upload_blocks
from support.cluster import Cluster, wait_until
from support.disks import get_disk_state
from support.readability import list_unreadable_keys
from support.storage import list_stripes, wait_until_settled

NODE = "r0n0"


def test_stripe_on_read_only_disk_is_retired(
    create_disk: Callable[..., EmulatedDisk], start_cluster: Callable[..., Cluster]
) -> None:
    disk = create_disk("disk")
    cluster = start_cluster(
        rack_count=7, nodes_per_rack=2, pack_objects=False, node_disks={NODE: [disk.mount_point]}
    )
    s3 = cluster.create_s3_client()
    objects = upload_blocks(cluster, [20_000] * 200)
    run_job(cluster)
    wait_until_settled(cluster)
    pieces = [piece for stripe in list_stripes(cluster) for piece in stripe["pieces"][:10]]
    kept_key = next(piece["key"] for piece in pieces if piece["node"] == NODE)
    disk.set_fault("read-only")

    def provoke_failure() -> bool:
        for key in upload_blocks(cluster, [2000] * 5, prefix="later-"):
            s3.delete_object(Bucket=BUCKET, Key=key)
        return get_disk_state(cluster, NODE, disk.mount_point) == "failed"

    wait_until(provoke_failure, "the disk fails")
    for key in set(objects) - {kept_key}:
        s3.delete_object(Bucket=BUCKET, Key=key)
    wait_until(lambda: not list_stripes(cluster), "every stripe is retired")
    assert list_unreadable_keys(cluster, {kept_key: objects[kept_key]}) == []
