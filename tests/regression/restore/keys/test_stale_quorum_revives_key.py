"""After a restore, nodes that never stored a revocation must not end the wait for it."""

import shutil
from collections.abc import Callable, Sequence

import pytest

from regression.restore.keys.test_policy_recovery import (
    get_final_status_code,
    wait_for_final_status_code,
)
from support.backups import create_backup, restore_backup
from support.cluster import Cluster, wait_until
from support.polling import poll_until
from support.raw_s3 import RawS3Client

OBSERVATION_S = 12
with_control = pytest.mark.parametrize("has_trigger", [True, False], ids=["trigger", "control"])


def revoke_initial_key(cluster: Cluster) -> None:
    """Repeats the command until it reports that enough nodes have stored the revocation."""
    command = ("key", "revoke", cluster.get_summary()["access_key"])
    wait_until(lambda: "too few nodes" not in cluster.run(*command).stderr, "a write quorum")


def verify_key_is_refused(cluster: Cluster, retired_nodes: Sequence[str] = ()) -> None:
    """Checks with the nodes that run, and again once the manual's steps are complete."""
    client = RawS3Client(cluster)
    poll_until(lambda: get_final_status_code(client) is not None, OBSERVATION_S)
    assert get_final_status_code(client) in (None, 403)
    for node in retired_nodes:
        cluster.run("drain", node, "--no-wait")
    assert wait_for_final_status_code(cluster) == 403


@with_control
def test_added_node(start_cluster: Callable[..., Cluster], has_trigger: bool) -> None:
    """The write quorum includes a node that the backup lacks."""
    cluster = start_cluster()
    backup = create_backup(cluster)
    cluster.initialize(rack_count=4, nodes_per_rack=1)
    cluster.start()
    if not has_trigger:
        backup = create_backup(cluster, "later-backup")
    cluster.stop("r0n0")
    revoke_initial_key(cluster)
    cluster.stop()
    restore_backup(cluster, backup)
    cluster.start("gateway0", "r0n0", wait=False)
    verify_key_is_refused(cluster)


@with_control
def test_replaced_machine(start_cluster: Callable[..., Cluster], has_trigger: bool) -> None:
    """Every node stored the revocation, and the first to start has a new, empty disk."""
    cluster = start_cluster()
    backup = create_backup(cluster)
    revoke_initial_key(cluster)
    cluster.stop()
    restore_backup(cluster, backup)
    if has_trigger:
        shutil.rmtree(cluster.directory / "r0n0")
        cluster.run("disk", "replace", "r0n0")
    cluster.start("gateway0", "r0n0", wait=False)
    verify_key_is_refused(cluster)


@with_control
def test_cancelled_drain(start_cluster: Callable[..., Cluster], has_trigger: bool) -> None:
    """Nodes that were retired before the revocation return to service during the freeze."""
    cluster = start_cluster(rack_count=3, nodes_per_rack=2)
    backup = create_backup(cluster)
    retired_nodes = ["r0n0", "r1n0", "r2n0"]
    for node in retired_nodes:
        cluster.run("drain", node)
    policy_files = [cluster.directory / node / "policy" for node in retired_nodes]
    wait_until(lambda: all(path.exists() for path in policy_files), "the nodes record their drain")
    cluster.stop(*retired_nodes)
    revoke_initial_key(cluster)
    cluster.stop()
    restore_backup(cluster, backup)
    cluster.start(*retired_nodes)
    cluster.start("gateway0", wait=False)
    for node in retired_nodes:
        cluster.run("drain", node, "--no-wait")
        if has_trigger:
            cluster.run("drain", node, "--cancel")
    verify_key_is_refused(cluster, retired_nodes)


@with_control
def test_drain_before_added_nodes_start(
    start_cluster: Callable[..., Cluster], has_trigger: bool
) -> None:
    """All nodes of the backup have been retired, and no node runs after the restore."""
    cluster = start_cluster()
    backup = create_backup(cluster)
    cluster.stop()  # The ports of the nodes change.
    cluster.initialize(rack_count=3, nodes_per_rack=2)
    cluster.start()
    retired_nodes = ["r0n0", "r1n0", "r2n0"]
    for node in retired_nodes:
        cluster.run("drain", node)
    revoke_initial_key(cluster)
    cluster.stop()
    restore_backup(cluster, backup)
    if not has_trigger:
        cluster.start("r0n1", "r1n1", "r2n1")
    for node in retired_nodes:
        cluster.run("drain", node, "--no-wait")
    cluster.start("gateway0", "archiver0", wait=False)
    verify_key_is_refused(cluster)
