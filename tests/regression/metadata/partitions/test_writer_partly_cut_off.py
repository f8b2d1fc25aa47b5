"""Service continues while the metadata writer is cut off from the nodes only."""

from collections.abc import Callable

from support.availability import AvailabilityProbe, verify_availability
from support.monitoring import list_names, wait_for_writer
from support.namespace_cluster import NamespaceCluster


def test_service_continues(start_namespace_cluster: Callable[..., NamespaceCluster]) -> None:
    cluster = start_namespace_cluster(nodes_per_rack=2)
    with AvailabilityProbe(cluster, timeout_s=10) as probe:
        cluster.partition_network([wait_for_writer(cluster)], list_names(cluster, "node"))
        verify_availability(probe, max_outage_s=10, duration_s=30)
