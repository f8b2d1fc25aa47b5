"""Restores a test cluster's metadata from a backup."""

import shutil
from pathlib import Path

from support.cluster import Cluster, wait_until
from support.metalog_cluster import VOTERS


def wait_for_reachable_voters(cluster: Cluster, voter_count: int) -> None:
    expected = f"reachable_voters={voter_count}"
    wait_until(lambda: expected in cluster.run("metadata", "status", check=False).stderr, expected)


def restore_metadata(cluster: Cluster, backup: Path) -> None:
    """Stops the cluster, and starts only the voters, from `backup`."""
    cluster.stop()
    restore_voters(cluster, backup)


def restore_voters(cluster: Cluster, backup: Path) -> None:
    """Restarts the voters from `backup`, and leaves the other processes running."""
    force_recovery(cluster, backup)
    confirm_policy(cluster)


def confirm_policy(cluster: Cluster) -> None:
    cluster.run("metadata", "confirm")


def force_recovery(cluster: Cluster, backup: Path) -> None:
    """As `restore_voters`, but leaves the keys and shares suspended."""
    cluster.stop(*VOTERS)
    for name in VOTERS:
        shutil.rmtree(cluster.directory / name)
    cluster.run("metadata", "restore", "--name", VOTERS[0], "--from", backup)
    cluster.start(*VOTERS, wait=False)
    wait_for_reachable_voters(cluster, 5)
    cluster.run("metadata", "force-recover", "--accept-data-loss")
