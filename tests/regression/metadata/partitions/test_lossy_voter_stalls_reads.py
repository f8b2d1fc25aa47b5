"""Reads and writes continue while the link of one follower drops 35% of its packets."""

from collections.abc import Callable

from support.availability import AvailabilityProbe
from support.metalog_cluster import VOTERS
from support.monitoring import list_names, wait_for_writer
from support.namespace_cluster import NamespaceCluster
from support.polling import poll_until

MAX_OUTAGES_S = {"GET": 2.5, "PUT": 5}


def test_service_continues(start_namespace_cluster: Callable[..., NamespaceCluster]) -> None:
    cluster = start_namespace_cluster()
    follower = max(set(VOTERS) - {wait_for_writer(cluster)})
    with AvailabilityProbe(cluster, timeout_s=10) as probe:

        def list_stalled_methods() -> list[str]:
            return [
                method
                for method, max_outage_s in MAX_OUTAGES_S.items()
                if probe.get_longest_outage_s(method) > max_outage_s
            ]

        cluster.partition_network([follower], list_names(cluster), "numgen random mod 100 < 35")
        poll_until(list_stalled_methods, 60)
        assert list_stalled_methods() == []
