"""After a restore, a rolled-back disk does not make a node's recorded rack unacceptable."""

import shutil
from collections.abc import Callable

import pytest

from support.archival import upload_blocks
from support.backups import create_backup, restore_backup, wait_until_unfrozen
from support.cluster import Cluster
from support.disks import copy_running_disk
from support.processes import try_start
from support.topology_file import edit_topology


def restore_current_state(cluster: Cluster, backup_name: str) -> None:
    backup = create_backup(cluster, backup_name)
    cluster.stop()
    restore_backup(cluster, backup)


@pytest.mark.parametrize("is_rolled_back", [True, pytest.param(False, id="control")])
def test_node_starts_in_recorded_rack(
    start_cluster: Callable[..., Cluster], is_rolled_back: bool
) -> None:
    """Each backup descends from the previous restore, so all incarnations are ordered."""
    cluster = start_cluster(rack_count=4, nodes_per_rack=1, pack_objects=False)
    disk, snapshot = cluster.directory / "r0n0", cluster.directory / "snapshot"
    upload_blocks(cluster, [1000] * 20)
    restore_current_state(cluster, "first")
    cluster.start()
    wait_until_unfrozen(cluster)
    copy_running_disk(disk, snapshot)

    restore_current_state(cluster, "second")
    cluster.start()
    wait_until_unfrozen(cluster)
    cluster.run("drain", "r0n0")
    cluster.stop("r0n0")
    edit_topology(cluster, lambda text: text.replace('rack = "r0"', 'rack = "r1"'))
    cluster.start("r0n0")
    cluster.run("drain", "r0n0", "--cancel")

    restore_current_state(cluster, "third")
    if is_rolled_back:
        shutil.rmtree(disk)
        snapshot.rename(disk)
    assert try_start(cluster, "r0n0"), cluster.read_log("r0n0").splitlines()[-1]
