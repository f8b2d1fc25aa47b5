"""Reads continue while only one follower reaches the metadata writer."""

from collections.abc import Callable

import pytest

from support.availability import AvailabilityProbe, is_serving
from support.cluster import wait_until
from support.metalog_cluster import VOTERS
from support.monitoring import get_address, list_names, wait_for_writer
from support.namespace_cluster import NamespaceCluster

MAX_GET_OUTAGE_S = 2.5
ONE_VOTER_DOWN = pytest.param(
    True, marks=pytest.mark.xfail(strict=False, reason="two of four answers have the entry")
)


@pytest.mark.parametrize("is_voter_down", [False, ONE_VOTER_DOWN])
def test_reads_continue(
    start_namespace_cluster: Callable[..., NamespaceCluster], is_voter_down: bool
) -> None:
    cluster = start_namespace_cluster()
    writer = wait_for_writer(cluster)
    cut_followers = [name for name in VOTERS if name != writer][:3]
    down_voters = [cut_followers.pop()] if is_voter_down else []
    for name in down_voters:
        cluster.stop(name)
    # Each read then runs on a replica that has the unacknowledged entries.
    cluster.partition_network(list_names(cluster, "gateway"), cut_followers)
    wait_until(lambda: all(is_serving(cluster) for _ in range(20)), "the gateway has failed over")
    with AvailabilityProbe(cluster, timeout_s=10) as probe:
        cluster.drop_packets(
            cut_followers, [writer], f"tcp dport {get_address(cluster, writer)[1]}"
        )
        wait_for_writer(
            cluster, [name for name in VOTERS if name != writer and name not in down_voters]
        )
        wait_until(lambda: is_serving(cluster), "a PUT and a GET succeed")
        assert probe.get_longest_outage_s("GET") <= MAX_GET_OUTAGE_S
