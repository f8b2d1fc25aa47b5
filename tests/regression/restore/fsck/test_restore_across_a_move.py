"""The group that gave slots away is restored to before the move."""

import itertools
import os
from pathlib import Path

import pytest

from conftest import ClusterFactory
from support.backups import create_backup, wait_for_fsck_report, wait_until_unfrozen
from support.cluster import Cluster, wait_until
from support.meta_groups import add_groups, get_key_group, restore_group
from support.s3 import KIB
from support.storage import list_blocks

TOPOLOGY = {"rack_count": 3, "nodes_per_rack": 1, "meta_group_count": 1}
BUCKET = "photos"
SLOT_COUNT = 4096
# A group gives its highest slots away.
MOVED_KEY = next(
    key
    for key in map("photo{}".format, itertools.count())
    if get_key_group(BUCKET, key, SLOT_COUNT) >= SLOT_COUNT // 2
)


def put_object(cluster: Cluster) -> None:
    """Its only block is its own."""
    cluster.create_s3_client().put_object(Bucket=BUCKET, Key=MOVED_KEY, Body=os.urandom(64 * KIB))


def delete_object(cluster: Cluster) -> None:
    cluster.create_s3_client().delete_object(Bucket=BUCKET, Key=MOVED_KEY)


def back_up_with_empty_group(cluster: Cluster) -> Path:
    add_groups(cluster, 2, **TOPOLOGY)
    return create_backup(cluster)


def test_fsck_checks_the_foreign_block_of_a_retained_object(create_cluster: ClusterFactory) -> None:
    cluster = create_cluster(**TOPOLOGY)
    cluster.create_s3_client().create_bucket(Bucket=BUCKET)
    cluster.run("retention", "set", "--bucket", BUCKET, "1h")
    backup = back_up_with_empty_group(cluster)
    put_object(cluster)
    delete_object(cluster)
    cluster.run("metadata", "rebalance")
    restore_group(cluster, 0, backup)

    report = wait_for_fsck_report(cluster, "--changes", "--force-unfreeze")
    (problem,) = [entry for entry in report["problems"] if entry["kind"] == "broken_moved_object"]
    assert MOVED_KEY in problem["detail"] and "(retained)" in problem["detail"]
    assert report["deletes_frozen"]


@pytest.mark.xfail(strict=False, reason="a purge of superseded names releases no extent")
def test_an_object_deleted_before_the_move_is_freed(create_cluster: ClusterFactory) -> None:
    cluster = create_cluster(**TOPOLOGY)
    cluster.create_s3_client().create_bucket(Bucket=BUCKET)
    put_object(cluster)
    backup = back_up_with_empty_group(cluster)
    # Without an archiver the block's files stay, so fsck does not drop it as unreadable.
    cluster.stop("archiver0")
    delete_object(cluster)
    cluster.run("metadata", "rebalance")
    restore_group(cluster, 0, backup)
    wait_until_unfrozen(cluster)

    wait_until(
        lambda: cluster.run_json("status")["metadata_groups"][0]["object_count"] == 0,
        "the purge of the superseded name",
    )
    wait_until(lambda: not list_blocks(cluster), "the release of the block", timeout_s=5)
