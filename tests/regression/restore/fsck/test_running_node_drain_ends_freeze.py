"""`fsck` keeps the freeze for a stopped draining node that ran through the restore."""

import os
from collections.abc import Callable

import pytest

from support.archival import BUCKET
from support.backups import create_backup, restore_backup, wait_for_fsck_report
from support.cluster import Cluster, wait_until
from support.disks import list_holders
from support.monitoring import list_names, wait_for_node_state
from support.processes import restart_processes
from support.storage import list_blocks, wait_until_settled

SETTINGS = '[maintenance]\ncompaction_interval = "500ms"\nrebalance_threshold = 0'


def list_block_ids(cluster: Cluster) -> set[str]:
    return {block["id"] for block in list_blocks(cluster)}


@pytest.mark.parametrize("has_trigger", [True, False], ids=["trigger", "control"])
def test_freeze_outlasts_stopped_draining_nodes(
    start_cluster: Callable[..., Cluster], has_trigger: bool
) -> None:
    """In the control, the nodes restart once after the restore."""
    cluster = start_cluster(rack_count=6, nodes_per_rack=1, settings=SETTINGS)
    s3 = cluster.create_s3_client()
    keys = [f"object-{index}" for index in range(6)]
    for key in keys:
        s3.put_object(Bucket=BUCKET, Key=key, Body=os.urandom(9000))
    backup = create_backup(cluster)
    original_ids = list_block_ids(cluster)
    (old_holders,) = list_holders(cluster)
    new_holders = sorted(set(list_names(cluster, "node")) - old_holders)

    # The block moves to the other nodes, and is compacted there.
    for node in old_holders:
        cluster.run("drain", node)
    for key in keys[::2]:
        s3.delete_object(Bucket=BUCKET, Key=key)
    wait_until(lambda: not original_ids & list_block_ids(cluster), "the compaction")
    wait_until_settled(cluster)
    for node in old_holders:
        cluster.run("drain", node, "--cancel")

    restore_backup(cluster, backup)
    wait_for_node_state(cluster, "up", *old_holders, *new_holders)
    wait_for_fsck_report(cluster, "--read-only")
    if not has_trigger:
        restart_processes(cluster, *new_holders)
    for node in new_holders:
        assert "is draining" in cluster.run("drain", node, "--no-wait").stdout
    cluster.stop(*new_holders)

    def is_decided() -> bool:
        report = wait_for_fsck_report(cluster, "--force-unfreeze")
        drain_output = cluster.run("drain", new_holders[0], "--no-wait").stdout
        assert report["deletes_frozen"], (report["problem_counts"], drain_output)
        return "fsck has not seen" in str(report["problems"])

    wait_until(is_decided, "fsck names the stopped nodes")
