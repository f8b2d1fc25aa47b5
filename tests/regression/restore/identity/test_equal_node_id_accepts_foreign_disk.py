"""A node refuses another node's disk that has its own node ID from another restore."""

from collections.abc import Callable

import pytest

from support.archival import upload_blocks
from support.backups import create_backup, restore_backup
from support.cluster import Cluster
from support.processes import try_start
from support.topology_file import edit_topology

ADDED_NODES = ("r0n1", "r0n2")  # In one rack, so that the rack check does not refuse the disk.


@pytest.mark.parametrize("swaps_node_ids", [True, pytest.param(False, id="control")])
def test_foreign_disk_is_refused(
    start_cluster: Callable[..., Cluster], swaps_node_ids: bool
) -> None:
    cluster = start_cluster(pack_objects=False)
    earlier_backup = create_backup(cluster, "earlier")
    tables = "".join(
        f'[[nodes]]\nname = "{name}"\nhost = "{cluster.host}"\nport = {8000 + 4 * index}\n'
        'rack = "r0"\nlink = "10Gbit/s"\n'
        for index, name in enumerate(ADDED_NODES)
    )
    edit_topology(cluster, lambda text: text + tables)
    for name in ADDED_NODES:
        cluster.start(name)
    cluster.stop("gateway0")
    cluster.start("gateway0")
    upload_blocks(cluster, [1000] * 60)
    later_backup = create_backup(cluster, "later")

    cluster.stop()
    restore_backup(cluster, earlier_backup)
    for name in reversed(ADDED_NODES) if swaps_node_ids else ADDED_NODES:
        cluster.start(name)
    cluster.stop()
    restore_backup(cluster, later_backup)

    (cluster.directory / "r0n1").rename(cluster.directory / "unmounted")
    (cluster.directory / "r0n2").rename(cluster.directory / "r0n1")
    assert not try_start(cluster, "r0n1"), "r0n1 accepted the disk of r0n2"
