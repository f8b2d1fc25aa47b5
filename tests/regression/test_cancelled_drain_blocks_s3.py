"""Nodes whose drain was cancelled during a freeze count as active again."""

from collections.abc import Callable

from support.backups import create_backup, restore_backup, wait_for_fsck_report
from support.cluster import Cluster
from support.polling import poll_until
from support.raw_s3 import RawS3Client

NODES = ("r0n0", "r0n1", "r1n0", "r1n1")
TIMEOUT_S = 60
EMPTY_POLICY_BYTES = 8  # Only the checksum.


def has_stored_drain(cluster: Cluster, node: str) -> bool:
    path = cluster.directory / node / "policy"
    return path.exists() and path.stat().st_size > EMPTY_POLICY_BYTES


def is_s3_serving(cluster: Cluster) -> bool:
    try:
        return RawS3Client(cluster).send_request("GET", "/", timeout_s=2).status_code == 200
    except (ConnectionError, TimeoutError):
        return False


def test_s3_serves_after_second_restore(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(rack_count=3, nodes_per_rack=2)
    backup = create_backup(cluster)
    restore_backup(cluster, backup)
    wait_for_fsck_report(cluster, "--read-only")
    for node in NODES:
        cluster.run("drain", node, "--no-wait")
    poll_until(lambda: all(has_stored_drain(cluster, node) for node in NODES), TIMEOUT_S)
    for node in NODES:
        cluster.run("drain", node, "--cancel")
    poll_until(lambda: not any(has_stored_drain(cluster, node) for node in NODES), TIMEOUT_S)

    cluster.stop("gateway0")
    restore_backup(cluster, backup)
    cluster.start(wait=False)
    assert poll_until(lambda: is_s3_serving(cluster), TIMEOUT_S)


def test_returned_node_counts_toward_half(start_cluster: Callable[..., Cluster]) -> None:
    """One restore: a node that was declared lost returns, and is the third of six that runs."""
    cluster = start_cluster(rack_count=3, nodes_per_rack=2)
    backup = create_backup(cluster)
    cluster.stop("gateway0", *NODES)
    restore_backup(cluster, backup)
    cluster.run("drain", NODES[0], "--no-wait")
    cluster.start("gateway0", NODES[0], wait=False)
    poll_until(lambda: has_stored_drain(cluster, NODES[0]), 10)
    cluster.run("drain", NODES[0], "--cancel")
    assert poll_until(lambda: is_s3_serving(cluster), TIMEOUT_S)
