"""After a restore, a node that holds blocks cannot change racks just because it has restarted."""

from collections.abc import Callable

from support.archival import upload_blocks
from support.backups import create_backup, restore_backup
from support.cluster import Cluster, wait_until
from support.processes import restart_processes, try_start
from support.topology_file import edit_topology


def move_node(cluster: Cluster, old_rack: str, new_rack: str) -> None:
    prefix = f"port = {cluster.get_process('r0n1')['port']}\nrack = "
    edit_topology(
        cluster, lambda text: text.replace(f'{prefix}"{old_rack}"', f'{prefix}"{new_rack}"')
    )


def test_restarted_node_keeps_its_rack(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(nodes_per_rack=2)
    upload_blocks(cluster, [100_000] * 30)
    backup = create_backup(cluster)
    restart_processes(cluster, "r0n1")
    cluster.stop()
    restore_backup(cluster, backup)
    move_node(cluster, "r0", "r1")
    assert not try_start(cluster, "r0n1")
    assert "holds blocks in rack r0" in cluster.read_log("r0n1")
    move_node(cluster, "r1", "r0")
    assert try_start(cluster, "r0n1")


def test_node_that_was_drained_since_the_backup_moves(
    start_cluster: Callable[..., Cluster]
) -> None:
    cluster = start_cluster(nodes_per_rack=2)
    upload_blocks(cluster, [100_000] * 30)
    backup = create_backup(cluster)
    restart_processes(cluster, "r0n1")
    cluster.run("drain", "r0n1")
    directory = cluster.directory / "r0n1"
    wait_until(lambda: not any(directory.glob("pieces/*/*")), "the deletion of the moved copies")
    cluster.stop()
    restore_backup(cluster, backup)
    move_node(cluster, "r0", "r1")
    assert try_start(cluster, "r0n1")


def test_node_whose_drain_was_cancelled_keeps_its_rack(
    start_cluster: Callable[..., Cluster]
) -> None:
    cluster = start_cluster(nodes_per_rack=2)
    upload_blocks(cluster, [100_000] * 30)
    cluster.run("drain", "r0n1")
    backup = create_backup(cluster)
    cluster.run("drain", "--cancel", "r0n1")
    cluster.run("drain", "r0n0")
    cluster.stop()
    restore_backup(cluster, backup)
    move_node(cluster, "r0", "r1")
    assert not try_start(cluster, "r0n1")
    assert "holds blocks in rack r0" in cluster.read_log("r0n1")
