"""After a restore, a node that changed its rack since the backup starts and serves its copies."""

from collections.abc import Callable

from support.archival import upload_blocks
from support.backups import create_backup, restore_backup, wait_for_fsck_report
from support.cluster import Cluster
from support.processes import try_start
from support.readability import list_unreadable_keys
from support.topology_file import edit_topology


def test_moved_node_starts_after_restore(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(nodes_per_rack=2)
    objects = upload_blocks(cluster, [100_000] * 30)
    backup = create_backup(cluster)
    cluster.run("drain", "r0n1")
    cluster.stop("r0n1")
    prefix = f"port = {cluster.get_process('r0n1')['port']}\nrack = "
    edit_topology(cluster, lambda text: text.replace(f'{prefix}"r0"', f'{prefix}"r1"'))
    cluster.start("r0n1")
    cluster.run("drain", "r0n1", "--cancel")
    cluster.stop()
    restore_backup(cluster, backup)
    assert try_start(cluster, "r0n1"), cluster.read_log("r0n1").splitlines()[-1]
    cluster.start()
    wait_for_fsck_report(cluster)
    assert list_unreadable_keys(cluster, objects) == []
