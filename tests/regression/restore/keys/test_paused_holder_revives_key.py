"""Drained nodes that keep their incarnation through two restores must not end the wait."""

from collections.abc import Callable

from regression.restore.keys.test_cancelled_drain_blocks_s3 import has_stored_drain, is_s3_serving
from regression.restore.keys.test_stale_quorum_revives_key import (
    revoke_initial_key,
    verify_key_is_refused,
    with_control,
)
from support.backups import restore_backup, stop_and_back_up
from support.cluster import Cluster, wait_until

RETIRED_NODES = ("r0n0", "r1n0", "r2n0")
OTHER_NODES = ("r0n1", "r1n1", "r2n1")


@with_control
def test_drained_nodes_never_register_again(
    start_cluster: Callable[..., Cluster], has_trigger: bool
) -> None:
    """In the control, the nodes restart instead of their first pause."""
    cluster = start_cluster(rack_count=3, nodes_per_rack=2)
    (cluster.pause if has_trigger else cluster.stop)(*RETIRED_NODES)
    backup = stop_and_back_up(cluster, running_names=RETIRED_NODES)
    restore_backup(cluster, backup)
    for node in RETIRED_NODES:
        cluster.run("drain", node, "--no-wait")
    (cluster.resume if has_trigger else cluster.start)(*RETIRED_NODES)
    wait_until(lambda: all(has_stored_drain(cluster, node) for node in RETIRED_NODES), "drains")
    cluster.pause(*RETIRED_NODES)
    cluster.start("gateway0", *OTHER_NODES)
    wait_until(lambda: is_s3_serving(cluster), "S3 serves")
    revoke_initial_key(cluster)
    cluster.stop("gateway0", *OTHER_NODES)
    restore_backup(cluster, backup)
    cluster.resume(*RETIRED_NODES)
    cluster.start("gateway0", wait=False)
    verify_key_is_refused(cluster, RETIRED_NODES)
