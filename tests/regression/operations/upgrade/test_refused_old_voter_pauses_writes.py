"""Writes continue while a voter of 0.1.0 proposes a generation to upgraded voters."""

import shutil
from collections.abc import Callable
from pathlib import Path

import pytest

from support.archival import upload_blocks
from support.availability import AvailabilityProbe, is_serving, verify_availability
from support.cluster import Cluster, wait_until
from support.metalog_cluster import VOTERS
from support.monitoring import get_address, is_healthy, wait_until_healthy
from support.namespace_cluster import NamespaceCluster
from support.old_release import run_old_binary, start_old_release
from support.polling import poll_until
from support.processes import restart_processes


def restart_as_empty_old_voter(binary: Path, cluster: Cluster, name: str) -> None:
    cluster.stop(name)
    shutil.rmtree(cluster.directory / name)
    arguments = ("--dir", cluster.directory, "--timeout=0s", "--only", name)
    run_old_binary(binary, cluster, "cluster", "up", *arguments)


@pytest.fixture
def mixed_cluster(old_binary: Path, create_cluster: Callable[..., Cluster]) -> Cluster:
    """Three voters are upgraded, and one of the other two has restarted with an empty disk."""
    cluster = create_cluster(start=False, rack_count=3, nodes_per_rack=1)
    start_old_release(old_binary, cluster)
    upload_blocks(cluster, [1000])
    for name in VOTERS[:3]:
        restart_processes(cluster, name)
        wait_until_healthy(cluster, *VOTERS)
    restart_as_empty_old_voter(old_binary, cluster, VOTERS[4])
    return cluster


def test_writes_continue_beside_empty_old_voter(mixed_cluster: Cluster) -> None:
    wait_until(lambda: "proposal failed" in mixed_cluster.read_log(VOTERS[4]), "a refused proposal")
    wait_until(lambda: is_serving(mixed_cluster), "a PUT and a GET succeed")
    restart_processes(mixed_cluster, *VOTERS[3:])
    wait_until_healthy(mixed_cluster, *VOTERS)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="it cannot be told from a voter of another list"
)
def test_empty_old_voter_rejoins_three_upgraded_voters(mixed_cluster: Cluster) -> None:
    assert poll_until(lambda: all(is_healthy(mixed_cluster, name) for name in VOTERS), 15)


def test_refused_proposals_do_not_stop_writes(
    old_binary: Path, start_namespace_cluster: Callable[..., NamespaceCluster]
) -> None:
    """The upgraded voters cannot probe the old one, so they refuse each of its proposals."""
    cluster, old_voter = start_namespace_cluster(), VOTERS[4]
    cluster.drop_packets(VOTERS, [old_voter], f"tcp dport {get_address(cluster, old_voter)[1]}")
    # 0.1.0 lacks this setting.
    cluster.config_path.write_text(cluster.config_path.read_text().replace("plain_http = true", ""))
    with cluster.enter_machine(old_voter):
        restart_as_empty_old_voter(old_binary, cluster, old_voter)
    wait_until(lambda: "proposal failed" in cluster.read_log(old_voter), "a refused proposal")
    with AvailabilityProbe(cluster) as probe:
        verify_availability(probe, max_outage_s=8, duration_s=12)
