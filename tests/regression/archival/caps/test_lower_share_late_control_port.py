"""A lower share holds within 2 s, also on nodes whose archival port the archivers cannot reach.

The leases of those nodes, and their flows to other nodes, keep working.
"""

from collections.abc import Callable

from support.archival_traffic import ARCHIVAL_PORT_OFFSET
from support.monitoring import list_names
from support.namespace_cluster import NamespaceCluster
from support.share_change import verify_lower_share


def drop_control_packets(cluster: NamespaceCluster, leader: str) -> None:
    for node in cluster.list_processes("node"):
        if node["rack"] == "r0":
            port = node["port"] + ARCHIVAL_PORT_OFFSET
            cluster.drop_packets(
                list_names(cluster, "archiver"), [node["name"]], f"tcp dport {port}"
            )


def test_lower_share_holds_without_control_port(
    start_namespace_cluster: Callable[..., NamespaceCluster]
) -> None:
    verify_lower_share(start_namespace_cluster, 0.05, drop_control_packets)
