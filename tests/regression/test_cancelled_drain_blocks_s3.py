"""Nodes whose drain was cancelled during a freeze count as active again."""

import time
from collections.abc import Callable

import pytest

from support.backups import create_backup, restore_backup, wait_for_fsck_report
from support.cluster import Cluster
from support.polling import poll_until
from support.processes import run_with_timeout
from support.raw_s3 import RawS3Client

NODES = ("r0n0", "r0n1", "r1n0", "r1n1")
HEARTBEAT_WAIT_S = 2


@pytest.fixture(params=[NODES, ()], ids=["cancelled", "control"])
def frozen_cluster(
    request: pytest.FixtureRequest, start_cluster: Callable[..., Cluster]
) -> Cluster:
    cluster = start_cluster(rack_count=3, nodes_per_rack=2)
    restore_backup(cluster, create_backup(cluster))
    wait_for_fsck_report(cluster, "--read-only")
    for option in ("--no-wait", "--cancel"):
        for node in request.param:
            cluster.run("drain", node, option)
        time.sleep(HEARTBEAT_WAIT_S)
    return cluster


def is_s3_serving(cluster: Cluster) -> bool:
    try:
        return RawS3Client(cluster).send_request("GET", "/", timeout_s=2).status_code == 200
    except (ConnectionError, TimeoutError):
        return False


def test_s3_serves_after_second_restore(frozen_cluster: Cluster) -> None:
    frozen_cluster.stop("gateway0")
    restore_backup(frozen_cluster, frozen_cluster.directory / "backup")
    frozen_cluster.start(wait=False)
    assert poll_until(lambda: is_s3_serving(frozen_cluster), 12)


def test_revocation_reaches_write_quorum(frozen_cluster: Cluster) -> None:
    access_key = frozen_cluster.get_summary()["access_key"]
    result = run_with_timeout(frozen_cluster, "key", "revoke", access_key, timeout_s=15)
    assert result.returncode == 0 and "too few nodes" not in result.stderr, result.stderr


def test_returned_node_counts_toward_half(start_cluster: Callable[..., Cluster]) -> None:
    """One restore: a node that was declared lost returns, and is the third of six that runs."""
    cluster = start_cluster(rack_count=3, nodes_per_rack=2)
    backup = create_backup(cluster)
    cluster.stop("gateway0", *NODES)
    restore_backup(cluster, backup)
    cluster.run("drain", NODES[0], "--no-wait")
    cluster.start("gateway0", NODES[0], wait=False)
    poll_until((cluster.directory / NODES[0] / "policy").exists, 5)
    cluster.run("drain", NODES[0], "--cancel")
    assert poll_until(lambda: is_s3_serving(cluster), 10)
