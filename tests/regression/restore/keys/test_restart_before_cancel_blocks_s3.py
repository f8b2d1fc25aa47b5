"""A node that is drained after a restore, restarts and returns to service counts as running."""

from collections.abc import Callable

import pytest

from regression.restore.keys.test_cancelled_drain_blocks_s3 import has_stored_drain, is_s3_serving
from support.backups import restore_backup, stop_and_back_up
from support.cluster import Cluster, wait_until

NODE = "r0n0"
TIMEOUT_S = 60


@pytest.mark.parametrize(
    "has_trigger",
    [
        pytest.param(
            True, marks=pytest.mark.xfail(strict=True, reason="the restart loses the state")
        ),
        False,
    ],
    ids=["trigger", "control"],
)
def test_restarted_node_counts_toward_half(
    start_cluster: Callable[..., Cluster], has_trigger: bool
) -> None:
    cluster = start_cluster(rack_count=3, nodes_per_rack=2)
    backup = stop_and_back_up(cluster)
    cluster.stop()
    restore_backup(cluster, backup)
    cluster.start("r2n0", "r2n1")
    cluster.run("drain", NODE, "--no-wait")
    cluster.start("gateway0", NODE, wait=False)
    wait_until(lambda: has_stored_drain(cluster, NODE), "a stored drain")
    if has_trigger:
        cluster.stop(NODE)
        cluster.start(NODE)
    cluster.run("drain", NODE, "--cancel")
    wait_until(lambda: is_s3_serving(cluster), "S3 serves", TIMEOUT_S)
