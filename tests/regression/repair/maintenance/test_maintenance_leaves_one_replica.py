"""A maintenance that leaves blocks with one replica is refused, or repair adds a replica."""

from collections.abc import Callable

from support.archival import upload_blocks
from support.cluster import Cluster
from support.disks import list_holders
from support.polling import poll_until

NODES = {"r0n0", "r1n0"}


def test_no_block_depends_on_one_node(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(
        rack_count=6, pack_objects=False, settings='[maintenance]\nrepair_delay = "1s"'
    )
    upload_blocks(cluster, [20_000] * 200)
    result = cluster.run("maintenance", "start", "r0", "r1", "--for", "7d", check=False)
    if result.returncode != 0:
        assert result.stderr
        return
    cluster.stop(*NODES)
    assert poll_until(lambda: all(len(nodes - NODES) > 1 for nodes in list_holders(cluster)), 25)
