"""After a restore, a node that holds blocks cannot change racks just because it has restarted."""

from collections.abc import Callable

import pytest

from support.archival import upload_blocks
from support.backups import create_backup, restore_backup
from support.cluster import Cluster
from support.processes import restart_processes, try_start
from support.topology_file import edit_topology


@pytest.mark.xfail(strict=True, reason="any later incarnation counts as a lost move")
def test_restarted_node_keeps_its_rack(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(nodes_per_rack=2)
    upload_blocks(cluster, [100_000] * 30)
    backup = create_backup(cluster)
    restart_processes(cluster, "r0n1")
    cluster.stop()
    restore_backup(cluster, backup)
    prefix = f"port = {cluster.get_process('r0n1')['port']}\nrack = "
    edit_topology(cluster, lambda text: text.replace(f'{prefix}"r0"', f'{prefix}"r1"'))
    assert not try_start(cluster, "r0n1")
