"""Service resumes, and voters rejoin, while connections to or from the metadata writer fail."""

import itertools
from collections.abc import Callable, Sequence
from pathlib import Path

import pytest

from support.availability import AvailabilityProbe, is_serving, verify_availability
from support.background import repeat_in_background
from support.cluster import DEFAULT_TIMEOUT_S, wait_until
from support.metalog_cluster import VOTERS
from support.monitoring import get_address, is_healthy, wait_for_writer, wait_until_healthy
from support.namespace_cluster import NamespaceCluster


def block_rpc_ports(
    cluster: NamespaceCluster, sources: Sequence[str], targets: Sequence[str]
) -> None:
    ports = ", ".join(str(get_address(cluster, name)[1]) for name in targets)
    cluster.drop_packets(sources, targets, f"tcp dport {{ {ports} }}")


def list_other_voters(name: str) -> list[str]:
    return [voter for voter in VOTERS if voter != name]


def wait_for_rejoin(
    cluster: NamespaceCluster,
    writer: str,
    blocked_indexes: Sequence[int],
    timeout_s: float = DEFAULT_TIMEOUT_S,
) -> list[str]:
    """Waits until every voter is healthy while `writer` cannot connect to some followers.

    Returns the followers, of which the writer still cannot connect to those at `blocked_indexes`.
    A rejoin starts a generation, in which a follower takes over if it has one entry more. The fault
    can then cut `writer` off from its successor, so the two swap their roles in the fault and in
    the result once the other four are healthy.
    """
    followers = list_other_voters(writer)

    def has_rejoined() -> bool:
        names = VOTERS if wait_for_writer(cluster) == writer else list_other_voters(writer)
        return all(is_healthy(cluster, name) for name in names)

    wait_until(has_rejoined, "the restarted voters rejoin", timeout_s)
    if wait_for_writer(cluster) != writer:
        cluster.heal_network()
        wait_until_healthy(cluster, *VOTERS)
        successor = wait_for_writer(cluster)
        followers = [writer if name == successor else name for name in followers]
        block_rpc_ports(cluster, [successor], [followers[index] for index in blocked_indexes])
    return followers


def test_writer_resigns_during_backups(
    start_namespace_cluster: Callable[..., NamespaceCluster], tmp_path: Path
) -> None:
    cluster = start_namespace_cluster()
    writer = wait_for_writer(cluster)
    paths = (tmp_path / f"backup-{index}" for index in itertools.count())

    def run_backup() -> None:
        cluster.run("metadata", "backup", "--output", next(paths), check=False)

    with AvailabilityProbe(cluster), repeat_in_background(run_backup, interval_s=0.5):
        wait_until(lambda: list(tmp_path.glob("backup-*/BACKUP")), "a complete backup")
        block_rpc_ports(cluster, VOTERS, [writer])
        wait_for_writer(cluster, list_other_voters(writer))
        wait_until(lambda: is_serving(cluster), "a PUT and a GET succeed")


def test_each_unreachable_voter_stalls_at_most_once(
    start_namespace_cluster: Callable[..., NamespaceCluster],
) -> None:
    cluster = start_namespace_cluster()
    writer = wait_for_writer(cluster)
    followers = list_other_voters(writer)
    unreachable_voters = [writer, *followers[:2]]

    def count_stalls(name: str) -> int:
        return cluster.read_log(name).count("no acknowledgements")

    with AvailabilityProbe(cluster):
        initial_counts = {name: count_stalls(name) for name in unreachable_voters}
        block_rpc_ports(cluster, VOTERS, unreachable_voters)
        wait_for_writer(cluster, followers[2:])
        wait_until(lambda: is_serving(cluster), "a PUT and a GET succeed")
    assert max(count_stalls(name) - count for name, count in initial_counts.items()) <= 1


@pytest.mark.parametrize("blocked_indexes", [[0], [1, 2], [0, 1, 2, 3]], ids=str)
def test_voter_rejoins_although_writer_cannot_connect(
    start_namespace_cluster: Callable[..., NamespaceCluster], blocked_indexes: list[int]
) -> None:
    """The first follower restarts. The writer cannot connect to those at `blocked_indexes`."""
    cluster = start_namespace_cluster()
    writer = wait_for_writer(cluster)
    followers = list_other_voters(writer)
    block_rpc_ports(cluster, [writer], [followers[index] for index in blocked_indexes])
    cluster.stop(followers[0])
    cluster.start(followers[0], wait=False)
    followers = wait_for_rejoin(cluster, writer, blocked_indexes)
    cluster.stop(*followers[2:])
    wait_until(lambda: is_serving(cluster), "a PUT and a GET succeed")


def test_two_voters_rejoin_although_writer_cannot_connect(
    start_namespace_cluster: Callable[..., NamespaceCluster],
) -> None:
    cluster = start_namespace_cluster()
    writer = wait_for_writer(cluster)
    followers = list_other_voters(writer)
    block_rpc_ports(cluster, [writer], followers[:2])
    cluster.stop(*followers[:2])
    cluster.start(*followers[:2], wait=False)
    followers = wait_for_rejoin(cluster, writer, blocked_indexes=[0, 1], timeout_s=90)
    cluster.stop(followers[2])
    wait_until(lambda: is_serving(cluster), "a PUT and a GET succeed")


@pytest.mark.xfail(strict=False, reason="each unreachable voter can become the writer once")
def test_several_unreachable_voters_cause_one_pause(
    start_namespace_cluster: Callable[..., NamespaceCluster],
) -> None:
    cluster = start_namespace_cluster()
    writer = wait_for_writer(cluster)
    with AvailabilityProbe(cluster) as probe:
        block_rpc_ports(cluster, VOTERS, [writer, *list_other_voters(writer)[:2]])
        verify_availability(probe, max_outage_s=6, duration_s=10)
