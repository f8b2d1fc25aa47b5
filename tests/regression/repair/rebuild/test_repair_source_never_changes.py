"""A dead node's block is repaired although one of its two other holders cannot reach any node."""

from collections.abc import Callable

from support.archival import upload_blocks
from support.disks import list_holders
from support.monitoring import list_names, wait_for_leases
from support.namespace_cluster import NamespaceCluster
from support.polling import poll_until
from support.s3 import KIB
from support.storage import list_blocks


def test_repair_uses_reachable_source(
    start_namespace_cluster: Callable[..., NamespaceCluster]
) -> None:
    cluster = start_namespace_cluster(
        rack_count=6, pack_objects=False, settings='[maintenance]\nrepair_delay = "2s"'
    )
    # With one block the links are idle, so both holders cost the same in each attempt.
    upload_blocks(cluster, [64 * KIB])
    wait_for_leases(cluster)
    partitioned_node, _, dead_node = (copy["node"] for copy in list_blocks(cluster)[0]["copies"])
    cluster.partition_network([partitioned_node], list_names(cluster, "node"))
    cluster.stop(dead_node)
    assert poll_until(lambda: dead_node not in list_holders(cluster)[0], 60)
