"""A node without a revocation must not end the wait for it, whatever state it has in memory."""

import shutil
import subprocess
from collections.abc import Callable

import pytest

from regression.restore.keys.test_cancelled_drain_blocks_s3 import has_stored_drain, is_s3_serving
from regression.restore.keys.test_stale_quorum_revives_key import (
    revoke_initial_key,
    verify_key_is_refused,
    with_control,
)
from support.backups import create_backup, restore_backup, stop_and_back_up
from support.cluster import STRIPELINE, Cluster, wait_until

NODE = "r0n0"
RETIRED_NODES = ("r0n0", "r1n0", "r2n0")
OTHER_NODES = ("r0n1", "r1n1", "r2n1")


@pytest.mark.parametrize(
    "has_trigger",
    [
        pytest.param(
            True, marks=pytest.mark.xfail(strict=False, reason="the disk has no flag yet")
        ),
        False,
    ],
    ids=["trigger", "control"],
)
def test_replacement_killed_at_first_start(
    start_cluster: Callable[..., Cluster], has_trigger: bool
) -> None:
    """The kill follows the format of the disk, and in the control also its policy file."""
    cluster = start_cluster()
    backup = create_backup(cluster)
    revoke_initial_key(cluster)
    cluster.stop()
    restore_backup(cluster, backup)
    shutil.rmtree(cluster.directory / NODE)
    cluster.run("disk", "replace", NODE)
    command = [str(STRIPELINE), "node", "--config", str(cluster.config_path), "--name", NODE]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
        try:
            assert process.stderr and any("is serving" in line for line in process.stderr)
            if not has_trigger:
                wait_until((cluster.directory / NODE / "policy").exists, "the policy file")
        finally:
            process.kill()
    cluster.start("gateway0", NODE, wait=False)
    verify_key_is_refused(cluster)


@with_control
def test_drained_nodes_paused_between_restores(
    start_cluster: Callable[..., Cluster], has_trigger: bool
) -> None:
    """The nodes miss the end of the first recovery. In the control they restart instead."""
    cluster = start_cluster(rack_count=3, nodes_per_rack=2)
    backup = stop_and_back_up(cluster)
    cluster.stop()
    restore_backup(cluster, backup)
    for node in RETIRED_NODES:
        cluster.run("drain", node, "--no-wait")
    cluster.start(*RETIRED_NODES)
    wait_until(lambda: all(has_stored_drain(cluster, node) for node in RETIRED_NODES), "drains")
    (cluster.pause if has_trigger else cluster.stop)(*RETIRED_NODES)
    cluster.start("gateway0", *OTHER_NODES)
    wait_until(lambda: is_s3_serving(cluster), "S3 serves")
    revoke_initial_key(cluster)
    cluster.stop("gateway0", *OTHER_NODES)
    restore_backup(cluster, backup)
    (cluster.resume if has_trigger else cluster.start)(*RETIRED_NODES)
    cluster.start("gateway0", wait=False)
    verify_key_is_refused(cluster, RETIRED_NODES)
