"""A running node registers the disk added since a backup again after each restore of it."""

from collections.abc import Callable

from support.backups import create_backup, restore_backup
from support.cluster import Cluster, wait_until


def test_added_disk_returns_after_each_restore(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(rack_count=3, nodes_per_rack=1)

    def has_four_disks() -> bool:
        return [disk["state"] for disk in cluster.run_json("disk", "list")["disks"]] == 4 * ["up"]

    backup = create_backup(cluster)
    (cluster.directory / "added").mkdir()
    cluster.run("disk", "add", "r0n0", cluster.directory / "added")
    wait_until(has_four_disks, "the disk is added")
    for index in range(2):
        restore_backup(cluster, backup)
        wait_until(has_four_disks, f"the disk returns after restore {index}", 60)
