"""Nodes whose drain was cancelled during a freeze count as active again.

Otherwise they do not count until the freeze ends, which nothing here causes. So no result depends
on the length of a timeout.
"""

from collections.abc import Callable

import pytest

from support.backups import create_backup, restore_backup, wait_for_fsck_report
from support.cluster import Cluster, wait_until
from support.monitoring import wait_for_node_state
from support.raw_s3 import RawS3Client

NODES = ("r0n0", "r0n1", "r1n0", "r1n1")
OTHER_NODES = ("r2n0", "r2n1")
EMPTY_POLICY_BYTES = 8  # Only the checksum.


def has_stored_drain(cluster: Cluster, node: str) -> bool:
    path = cluster.directory / node / "policy"
    return path.exists() and path.stat().st_size > EMPTY_POLICY_BYTES


def is_s3_serving(cluster: Cluster) -> bool:
    try:
        return RawS3Client(cluster).send_request("GET", "/", timeout_s=2).status_code == 200
    except (ConnectionError, TimeoutError):
        return False


@pytest.fixture(params=[NODES, ()], ids=["cancelled", "control"])
def frozen_cluster(
    request: pytest.FixtureRequest, start_cluster: Callable[..., Cluster]
) -> Cluster:
    cluster = start_cluster(rack_count=3, nodes_per_rack=2)
    restore_backup(cluster, create_backup(cluster))
    # A node's first request can start another recovery, which an earlier drain would precede.
    wait_for_node_state(cluster, "up", *NODES, *OTHER_NODES)
    wait_for_fsck_report(cluster, "--read-only")
    nodes = request.param
    for node in nodes:
        cluster.run("drain", node, "--no-wait")
    wait_until(lambda: all(has_stored_drain(cluster, node) for node in nodes), "stored drains")
    for node in nodes:
        cluster.run("drain", node, "--cancel")
    wait_until(lambda: not any(has_stored_drain(cluster, node) for node in nodes), "no drains")
    return cluster


def test_s3_serves_after_second_restore(frozen_cluster: Cluster) -> None:
    frozen_cluster.stop("gateway0")
    restore_backup(frozen_cluster, frozen_cluster.directory / "backup")
    frozen_cluster.start(wait=False)
    wait_until(lambda: is_s3_serving(frozen_cluster), "S3 serves")


def test_revocation_reaches_write_quorum(frozen_cluster: Cluster) -> None:
    result = frozen_cluster.run("key", "revoke", frozen_cluster.get_summary()["access_key"])
    assert "too few nodes" not in result.stderr


@pytest.mark.parametrize("has_later_recovery", [False, True])
def test_returned_node_counts_toward_half(
    start_cluster: Callable[..., Cluster], has_later_recovery: bool
) -> None:
    """One restore: a node that was declared lost returns, and is the third of six that runs."""
    cluster = start_cluster(rack_count=3, nodes_per_rack=2)
    cluster.stop(*NODES)
    backup = create_backup(cluster)
    marks = {path: path.read_bytes() for path in cluster.directory.glob("r2n*/history")}
    cluster.create_s3_client().create_bucket(Bucket="lost")
    wait_until(lambda: all(path.read_bytes() != marks[path] for path in marks), "later marks")
    cluster.stop()
    restore_backup(cluster, backup)
    # The first request of these nodes starts another recovery.
    if not has_later_recovery:
        cluster.start(*OTHER_NODES)
    cluster.run("drain", NODES[0], "--no-wait")
    cluster.start("gateway0", NODES[0], wait=False)
    wait_until(lambda: has_stored_drain(cluster, NODES[0]), "a stored drain")
    cluster.start(*OTHER_NODES)
    cluster.run("drain", NODES[0], "--cancel")
    wait_until(lambda: is_s3_serving(cluster), "S3 serves")
