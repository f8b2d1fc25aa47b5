"""Nodes register after an earlier backup and then a later one have been restored."""

import shutil
from collections.abc import Callable

from support.archival import upload_blocks
from support.backups import create_backup, restore_backup, wait_until_unfrozen
from support.cluster import Cluster
from support.processes import try_start
from support.topology_file import edit_topology

ADDED_NODES = ("r3n0", "r4n0")


def test_replaced_machine_with_another_node_id(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(pack_objects=False)
    earlier_backup = create_backup(cluster, "earlier")
    cluster.initialize(rack_count=5, nodes_per_rack=1, pack_objects=False)
    for name in ADDED_NODES:
        cluster.start(name)
    cluster.stop("gateway0")
    cluster.start("gateway0")
    upload_blocks(cluster, [1000] * 40)
    later_backup = create_backup(cluster, "later")

    cluster.stop()
    shutil.rmtree(cluster.directory / "r3n0")  # Its machine is lost with the voters.
    restore_backup(cluster, earlier_backup)
    for name in reversed(ADDED_NODES):  # They swap their IDs.
        cluster.start(name)

    cluster.stop()
    restore_backup(cluster, later_backup)
    cluster.run("disk", "replace", "r3n0")
    assert try_start(cluster, "r3n0"), cluster.read_log("r3n0").splitlines()[-1]


def test_node_that_moved_between_two_restores(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(rack_count=4, nodes_per_rack=1, pack_objects=False)
    upload_blocks(cluster, [1000] * 20)
    earlier_backup = later_backup = create_backup(cluster, "earlier")
    # Three random steps give this backup the larger recovery number in 23 of 24 runs.
    for index in range(3):
        cluster.stop()
        restore_backup(cluster, later_backup)
        cluster.start("r0n0")
        later_backup = create_backup(cluster, f"later{index}")

    cluster.stop()
    restore_backup(cluster, earlier_backup)
    cluster.start()
    wait_until_unfrozen(cluster)
    cluster.run("drain", "r0n0")
    cluster.stop("r0n0")
    edit_topology(cluster, lambda text: text.replace('rack = "r0"', 'rack = "r1"'))
    cluster.start("r0n0")
    cluster.run("drain", "r0n0", "--cancel")
    cluster.stop("r1n0", "gateway0")  # Makes r0n0 the only node of its rack that accepts copies.
    cluster.start("gateway0")
    upload_blocks(cluster, [1000] * 20)

    cluster.stop()
    restore_backup(cluster, later_backup)
    assert try_start(cluster, "r0n0"), cluster.read_log("r0n0").splitlines()[-1]
