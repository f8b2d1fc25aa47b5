"""A disk that was replaced before a restore does not retire the disk that is in use."""

from collections.abc import Callable

import pytest

from support.archival import upload_blocks
from support.backups import create_backup, restore_backup, wait_until_unfrozen
from support.cluster import Cluster
from support.processes import try_start

NODE = "r3n0"
START_ORDERS = {"other_node_id": ("r4n0", NODE), "same_node_id": (NODE, "r4n0")}


@pytest.mark.parametrize("case", [*START_ORDERS, "control"])
def test_current_disk_returns(start_cluster: Callable[..., Cluster], case: str) -> None:
    """The control has no restore."""
    cluster = start_cluster(pack_objects=False)
    mount_point, replaced_disk, current_disk = (
        cluster.directory / name for name in (NODE, "replaced", "current")
    )
    backup = create_backup(cluster)
    cluster.initialize(rack_count=5, nodes_per_rack=1, pack_objects=False)
    cluster.start(NODE)
    cluster.start("r4n0")
    cluster.stop(NODE, "gateway0")
    mount_point.rename(replaced_disk)
    cluster.run("disk", "replace", NODE)
    cluster.start()

    if case != "control":
        cluster.stop()
        restore_backup(cluster, backup)
        for name in START_ORDERS[case]:
            cluster.start(name)
        cluster.start()
        wait_until_unfrozen(cluster)
    upload_blocks(cluster, [1000] * 40)

    # One boot mounts the replaced disk, and the next one the current disk.
    cluster.stop(NODE)
    mount_point.rename(current_disk)
    replaced_disk.rename(mount_point)
    try_start(cluster, NODE)
    cluster.stop(NODE)
    mount_point.rename(replaced_disk)
    current_disk.rename(mount_point)
    assert try_start(cluster, NODE), cluster.read_log(NODE).splitlines()[-1]
