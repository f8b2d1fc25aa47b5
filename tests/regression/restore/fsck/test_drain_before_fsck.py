"""While deletes are frozen, storage with files that `fsck` has yet to adopt is not `drained`."""

import os
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from support.archival import BUCKET
from support.backups import create_backup, restore_backup, wait_for_fsck_report, wait_until_unfrozen
from support.cluster import Cluster, wait_until
from support.monitoring import wait_for_node_state
from support.objects import verify_objects
from support.processes import run_with_timeout
from support.storage import list_blocks, wait_until_settled

SETTINGS = '[maintenance]\ncompaction_interval = "500ms"\nrebalance_threshold = 0'
OLD_NODES = ("r0n0", "r1n0", "r2n0")
ADDED_NODES = ("r3n0", "r4n0", "r5n0")
DRAIN_TARGETS = (["r3n0"], ["r4"], ["r5n0", "--disk", "0"])


def list_block_ids(cluster: Cluster) -> set[str]:
    return {block["id"] for block in list_blocks(cluster)}


def test_drain_waits_for_fsck(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(settings=SETTINGS)
    s3 = cluster.create_s3_client()
    objects = {f"object-{index}": os.urandom(9000) for index in range(14)}
    for key, body in objects.items():
        s3.put_object(Bucket=BUCKET, Key=key, Body=body)
    backup = create_backup(cluster)
    original_ids = list_block_ids(cluster)

    # The blocks move to nodes that the backup lacks, and are compacted there.
    cluster.initialize(rack_count=6, nodes_per_rack=1, settings=SETTINGS)
    cluster.start()
    for node in OLD_NODES:
        cluster.run("drain", node)
    deleted_keys = list(objects)[::2]
    for key in deleted_keys:
        s3.delete_object(Bucket=BUCKET, Key=key)
        del objects[key]
    wait_until(lambda: not original_ids & list_block_ids(cluster), "the compaction")
    wait_until_settled(cluster)
    for node in OLD_NODES:
        cluster.run("drain", node, "--cancel")

    restore_backup(cluster, backup)
    cluster.start()
    wait_for_fsck_report(cluster, "--read-only")
    wait_for_node_state(cluster, "up", *ADDED_NODES)

    def expect_refusal(target: list[str]) -> None:
        def is_freeze_reported() -> bool:
            result = run_with_timeout(cluster, "drain", *target, timeout_s=60)
            assert result.returncode != 0, result.stdout
            return "deletes are frozen; run `stripeline fsck`" in result.stderr

        wait_until(is_freeze_reported, f"the drain of {target} names the freeze")
        result = cluster.run("drain", *target, "--no-wait")
        assert "is draining" in result.stdout and "stripeline fsck" in result.stderr

    with ThreadPoolExecutor() as executor:
        list(executor.map(expect_refusal, DRAIN_TARGETS))
    cluster.stop("r3n0")
    expect_refusal(["r3n0"])
    wait_for_node_state(cluster, "draining", "r3n0", "r4n0")

    cluster.run("drain", "r5n0", "--no-wait")
    cluster.stop(*ADDED_NODES)

    def is_unfreeze_refused() -> bool:
        report = wait_for_fsck_report(cluster, "--force-unfreeze")
        assert report["deletes_frozen"]
        return "fsck has not seen" in str(report["problems"])

    wait_until(is_unfreeze_refused, "fsck names the stopped nodes")

    cluster.start()
    for key in deleted_keys:
        s3.delete_object(Bucket=BUCKET, Key=key)
    wait_until_unfrozen(cluster)
    for target in DRAIN_TARGETS:
        assert "is drained" in cluster.run("drain", *target).stdout
    cluster.stop(*ADDED_NODES)
    verify_objects(s3, BUCKET, objects)
