"""A disk that hangs during the compaction of one block does not stop that of the other blocks."""

from collections.abc import Callable

from stripeline_lab.emulated_disk import EmulatedDisk
from support.archival import BUCKET, upload_blocks
from support.cluster import Cluster
from support.compaction import delete_sample
from support.disks import wait_for_disk_state, wait_until_idle
from support.polling import poll_until
from support.storage import list_piece_files

NODE = "r0n0"
SETTINGS = '[maintenance]\ncompaction_interval = "1s"\nmax_deleted_age = "2s"\nrepair_delay = "2s"'


def test_healthy_disks_are_compacted(
    create_disk: Callable[..., EmulatedDisk], start_cluster: Callable[..., Cluster]
) -> None:
    disk = create_disk("disk")
    cluster = start_cluster(
        rack_count=4, nodes_per_rack=2, node_disks={NODE: [disk.mount_point]}, settings=SETTINGS
    )
    objects = upload_blocks(cluster, [10_000] * 400)
    # This seals the open blocks, and then fails: eight nodes are too few for a stripe.
    cluster.run("archive", "run", "--older-than", "0s", check=False)
    wait_until_idle(disk.mount_point)
    try:
        disk.set_fault("hang-sync")  # The sync of the first shortened copy hangs.
        delete_sample(cluster, BUCKET, objects, 0.2)
        wait_for_disk_state(cluster, NODE, disk.mount_point, "stalled")
        deleted = delete_sample(cluster, BUCKET, objects, 0.3)

        def count_stored_objects() -> int:
            """Counts the deleted objects that are still on the healthy disks."""
            try:
                contents = b"".join(path.read_bytes() for path in list_piece_files(cluster))
            except FileNotFoundError:
                return len(deleted)
            return sum(body[:16] in contents for body in deleted.values())

        is_erased = poll_until(lambda: count_stored_objects() == 0, 75)
        assert is_erased, f"stored_count={count_stored_objects()} deleted_count={len(deleted)}"
    finally:
        disk.set_fault("none")
