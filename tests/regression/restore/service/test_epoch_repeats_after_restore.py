"""Every node takes a lease from the archiver that leads after a restore.

The leader restarts after the backup and is lost with the voters, so the standby may take over with
an epoch that the nodes have seen. One node is paused during the restore.
"""

from collections.abc import Callable

from support.backups import create_backup, restore_backup, wait_for_fsck_report
from support.cluster import Cluster, wait_until
from support.metalog_cluster import VOTERS
from support.monitoring import find_metric, list_names, list_nodes_without_lease, wait_for_leases
from support.polling import poll_until

PAUSED_NODE = "r0n0"


def test_every_node_holds_lease_after_restore(create_cluster: Callable[..., Cluster]) -> None:
    cluster = create_cluster(start=False, rack_count=3, nodes_per_rack=1)
    cluster.start(*set(list_names(cluster)) - {"archiver1"})
    wait_for_leases(cluster)
    backup = create_backup(cluster)
    cluster.stop("archiver0")
    wait_until(lambda: len(list_nodes_without_lease(cluster)) == 3, "the leases expire")
    cluster.start("archiver0")
    wait_for_leases(cluster)
    cluster.start("archiver1")

    cluster.stop(*VOTERS, "archiver0")
    wait_until(lambda: len(list_nodes_without_lease(cluster)) == 3, "the leases expire")
    cluster.pause(PAUSED_NODE)
    restore_backup(cluster, backup)
    wait_until(lambda: find_metric(cluster, "archiver1", "archiver_leader"), "archiver1 leads")
    cluster.resume(PAUSED_NODE)
    wait_for_fsck_report(cluster)
    assert poll_until(lambda: not list_nodes_without_lease(cluster), 25), list_nodes_without_lease(
        cluster
    )
