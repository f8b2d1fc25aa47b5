"""A node whose drain is cancelled during a recovery counts again, also after a new generation."""

from collections.abc import Callable

import pytest

from regression.restore.keys.test_cancelled_drain_blocks_s3 import (
    NODES,
    OTHER_NODES,
    has_stored_drain,
    is_s3_serving,
)
from support.backups import restore_backup, stop_and_back_up
from support.cluster import Cluster, wait_until
from support.metalog_cluster import VOTERS
from support.monitoring import wait_for_writer
from support.processes import restart_processes

S3_TIMEOUT_S = 25  # The control needs about 4 s.
BRANCH_ID_RANGE = slice(45, 61)  # After the checksum, the length and the cluster ID.


def read_branch_id(cluster: Cluster, node: str) -> bytes:
    return (cluster.directory / node / "history").read_bytes()[BRANCH_ID_RANGE]


@pytest.mark.parametrize(
    "has_trigger",
    [pytest.param(True, marks=pytest.mark.xfail(strict=True, reason="a new branch")), False],
    ids=["trigger", "control"],
)
def test_returned_node_counts_toward_half(
    start_cluster: Callable[..., Cluster], has_trigger: bool
) -> None:
    """The trigger is the restart of one voter. The node is the third of six that runs."""
    cluster = start_cluster(rack_count=3, nodes_per_rack=2)
    backup = stop_and_back_up(cluster)
    cluster.stop()
    restore_backup(cluster, backup)
    cluster.start(*OTHER_NODES)
    cluster.run("drain", NODES[0], "--no-wait")
    cluster.start("gateway0", NODES[0], wait=False)
    wait_until(lambda: has_stored_drain(cluster, NODES[0]), "a stored drain")
    if has_trigger:
        branch_id = read_branch_id(cluster, NODES[0])
        writer = wait_for_writer(cluster)
        restart_processes(cluster, next(name for name in VOTERS if name != writer))
        wait_until(lambda: read_branch_id(cluster, NODES[0]) != branch_id, "a new generation", 30)
    cluster.run("drain", NODES[0], "--cancel")
    wait_until(lambda: is_s3_serving(cluster), "S3 serves", S3_TIMEOUT_S)
