"""A gateway that runs through a restore writes new copies to the nodes that the metadata records.

Nine nodes are added after the backup. After the restore they register again in another order, and
`topology_version` returns to its earlier value.
"""

from collections.abc import Callable

from support.archival import BUCKET, upload_blocks
from support.backups import create_backup, restore_backup, wait_until_unfrozen
from support.cluster import Cluster, wait_until
from support.disks import list_missing_files
from support.processes import restart_processes
from support.readability import list_unreadable_keys
from support.s3 import delete_objects
from support.storage import wait_until_settled


def test_puts_after_restore_are_readable(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster()
    upload_blocks(cluster, [3000] * 10)
    backup = create_backup(cluster)
    cluster.initialize(rack_count=12, nodes_per_rack=1)
    cluster.start()

    # A poll of the cluster view between two registrations hides the bug in one attempt.
    for attempt in range(3):
        restart_processes(cluster, "gateway0")
        restore_backup(cluster, backup)
        wait_until(lambda: len(cluster.run_json("status")["nodes"]) == 12, "12 registered nodes")
        wait_until_unfrozen(cluster)
        objects = upload_blocks(cluster, [70_000] * 50, prefix=f"attempt-{attempt}-")
        assert list_missing_files(cluster) == []
        restart_processes(cluster, "gateway0")
        assert list_unreadable_keys(cluster, objects) == []
        delete_objects(cluster.create_s3_client(), BUCKET, objects)
        wait_until_settled(cluster)
