"""Heartbeats through relays, which only clusters of over 100 nodes use."""

import time
from collections.abc import Callable

from support.cluster import Cluster, wait_until
from support.monitoring import (
    VOTERS,
    find_metric,
    list_names,
    wait_for_node_state,
    wait_for_writer,
    wait_until_healthy,
)

SILENCE_TIMEOUT_S = 3


def test_liveness_does_not_depend_on_relays(create_cluster: Callable[..., Cluster]) -> None:
    cluster = create_cluster(rack_count=8, nodes_per_rack=14)
    nodes = list_names(cluster, "node")
    writer = wait_for_writer(cluster)

    def count_relayed_requests(name: str) -> float:
        return find_metric(cluster, name, "meta_relayed_requests_total") or 0

    followers = [name for name in VOTERS if name != writer]
    wait_until(lambda: sum(map(count_relayed_requests, followers)) > 30, "relayed requests")
    busiest_relays = sorted(followers, key=count_relayed_requests)[-2:]
    cluster.pause(*busiest_relays)
    time.sleep(SILENCE_TIMEOUT_S + 1)
    wait_for_node_state(cluster, "up", *nodes)
    cluster.resume(*busiest_relays)
    wait_until_healthy(cluster, *VOTERS)

    writer = wait_for_writer(cluster)
    cluster.stop(writer)
    wait_for_writer(cluster, [name for name in VOTERS if name != writer])
    wait_for_node_state(cluster, "up", *nodes)
    cluster.stop(*nodes)
    wait_for_node_state(cluster, "down", *nodes)
