"""A replica of an open block is deleted after its repair, even if its length cannot be read."""

from collections.abc import Callable

from support.archival import upload_blocks
from support.cluster import Cluster, wait_until
from support.storage import list_piece_files


def test_broken_replica_is_deleted(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(rack_count=4, nodes_per_rack=1)
    upload_blocks(cluster, [1000])
    path = list_piece_files(cluster)[0]
    node = path.relative_to(cluster.directory).parts[0]
    cluster.stop(node)
    # A link to itself fails stat with ELOOP.
    path.unlink()
    path.symlink_to(path.name)
    cluster.start()
    wait_until(lambda: not path.is_symlink(), "the deletion of the replaced file", 60)
