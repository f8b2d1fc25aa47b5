"""A dead node's blocks are repaired while the archiver leader reaches the voters but no node."""

from collections.abc import Callable

from support.archival import upload_blocks
from support.disks import list_holders
from support.monitoring import list_names, wait_for_leases
from support.namespace_cluster import NamespaceCluster
from support.polling import poll_until
from support.s3 import KIB

DEAD_NODE = "r4n0"


def test_standby_repairs_blocks(start_namespace_cluster: Callable[..., NamespaceCluster]) -> None:
    cluster = start_namespace_cluster(
        rack_count=5, pack_objects=False, settings='[maintenance]\nrepair_delay = "2s"'
    )
    upload_blocks(cluster, [64 * KIB] * 60)
    wait_for_leases(cluster)
    (leader,) = [
        entry["name"] for entry in cluster.run_json("status")["archivers"] if entry["leader"]
    ]
    cluster.partition_network([leader], list_names(cluster, "node"))
    cluster.stop(DEAD_NODE)
    assert poll_until(lambda: all(DEAD_NODE not in nodes for nodes in list_holders(cluster)), 60)
