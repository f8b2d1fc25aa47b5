"""The freeze after a restore can be ended although a node that the backup lacks is lost."""

from collections.abc import Callable

from support.archival import upload_blocks
from support.backups import create_backup, restore_backup, wait_for_fsck_report
from support.cluster import Cluster
from support.monitoring import list_names

LOST_NODE = "r4n0"


def test_freeze_ends_without_added_node(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(rack_count=4)
    upload_blocks(cluster, [70_000] * 10)
    backup = create_backup(cluster)
    cluster.initialize(rack_count=5, nodes_per_rack=1)
    cluster.start()
    cluster.stop()
    restore_backup(cluster, backup)
    cluster.start(*set(list_names(cluster)) - {LOST_NODE})

    wait_for_fsck_report(cluster, "--force-unfreeze")
    cluster.run("drain", "--no-wait", LOST_NODE)
    report = wait_for_fsck_report(cluster, "--force-unfreeze")
    assert not report["deletes_frozen"], report["problems"]
