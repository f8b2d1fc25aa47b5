"""A node that the backup lacks, and that was drained while it was down, returns with its disks."""

from collections.abc import Callable
from pathlib import Path

from support.backups import create_backup, restore_backup, wait_for_fsck_report
from support.cluster import Cluster

ADDED_NODES = ["r3n0", "r4n0", "r5n0"]


def test_nodes_return_after_the_unfreeze(
    start_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    cluster = start_cluster(rack_count=3, nodes_per_rack=1)
    backup = create_backup(cluster)
    node_disks = {node: [tmp_path / f"{node}-disk"] for node in ADDED_NODES}
    cluster.initialize(rack_count=6, nodes_per_rack=1, node_disks=node_disks)
    for node in ADDED_NODES:
        cluster.start(node)
    cluster.stop(*ADDED_NODES)
    restore_backup(cluster, backup)
    for node in reversed(ADDED_NODES):  # Only r4n0 gets its previous ID.
        cluster.run("drain", "--no-wait", node)
    assert not wait_for_fsck_report(cluster, "--force-unfreeze")["deletes_frozen"]

    for node in ADDED_NODES:
        cluster.run("drain", "--cancel", node)
        cluster.start(node)

        disks = cluster.run_json("disk", "list", node)["disks"]
        assert [Path(disk["path"]) for disk in disks] == node_disks[node]
