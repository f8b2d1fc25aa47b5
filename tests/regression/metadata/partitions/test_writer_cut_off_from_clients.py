"""Service continues while the metadata writer reaches only the other voters."""

from collections.abc import Callable

from support.availability import AvailabilityProbe, verify_availability
from support.metalog_cluster import VOTERS
from support.monitoring import list_names, wait_for_writer
from support.namespace_cluster import NamespaceCluster


def test_service_continues(start_namespace_cluster: Callable[..., NamespaceCluster]) -> None:
    cluster = start_namespace_cluster()
    clients = [name for name in list_names(cluster) if name not in VOTERS]
    with AvailabilityProbe(cluster) as probe:
        cluster.partition_network([wait_for_writer(cluster)], clients)
        verify_availability(probe, max_outage_s=15, duration_s=30)
