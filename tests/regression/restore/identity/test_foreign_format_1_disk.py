"""While deletes are frozen, a new node refuses a disk that another node wrote under 0.1.0."""

from collections.abc import Callable

from integration.test_stored_formats import TOPOLOGY, start_fixture
from support.backups import create_backup, restore_backup
from support.cluster import Cluster
from support.processes import try_start

OLD_NODE, NEW_NODE = "r0n0", "r5n0"


def test_new_node_refuses_foreign_disk(create_cluster: Callable[..., Cluster]) -> None:
    cluster = start_fixture(create_cluster, "format-1")
    restore_backup(cluster, create_backup(cluster, "new-backup"))
    cluster.stop(OLD_NODE)
    cluster.initialize(**TOPOLOGY | {"rack_count": 6})
    disk_path = (cluster.directory / OLD_NODE).rename(cluster.directory / NEW_NODE)
    identity = (disk_path / "identity").read_bytes()
    assert not try_start(cluster, NEW_NODE)
    assert (disk_path / "identity").read_bytes() == identity
