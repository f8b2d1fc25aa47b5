"""A gateway that runs through a restore does not cause the deletion of the appends that it lost."""

import os
from collections.abc import Callable
from pathlib import Path

import pytest

from support.archival import BLOCK_SIZE, BUCKET, run_job, upload_blocks
from support.backups import create_backup, restore_backup, wait_for_fsck_report
from support.cluster import Cluster, wait_until
from support.polling import poll_until
from support.readability import list_unreadable_keys
from support.storage import get_space, list_blocks, list_stripes, wait_until_settled

SETTINGS = '[maintenance]\ncompaction_interval = "1s"\nmax_deleted_age = "1s"'
REMOVAL_CASES = ["deleted-block", "compacted-block", "archived-block", "adopted-block"]


def list_block_ids(cluster: Cluster) -> set[str]:
    return {block["id"] for block in list_blocks(cluster)}


def wait_for_removal(cluster: Cluster, block_ids: set[str]) -> None:
    wait_until(lambda: not block_ids & list_block_ids(cluster), "the removal of the block")


@pytest.mark.parametrize("case", ["open-write", "open-block", *REMOVAL_CASES])
def test_lost_appends_stay_after_restore(start_cluster: Callable[..., Cluster], case: str) -> None:
    runs_job = case in ("archived-block", "adopted-block")
    topology = {"rack_count": 5, "nodes_per_rack": 4} if runs_job else {}
    cluster = start_cluster(settings=SETTINGS, **topology)
    s3 = cluster.create_s3_client()  # One connection has one open block per bucket.
    if case == "open-write":
        # These PUTs make the gateway open the write of the next block ahead of time.
        buckets = [f"other{index}" for index in range(3)]
        for bucket in buckets:
            s3.create_bucket(Bucket=bucket)
        for bucket in buckets:
            s3.put_object(Bucket=bucket, Key="key", Body=b"x" * 1000)
    else:
        s3.put_object(Bucket=BUCKET, Key="first", Body=b"x" * 1000)
    if case == "compacted-block":
        s3.put_object(Bucket=BUCKET, Key="second", Body=b"x" * 1000)
    old_backup = create_backup(cluster, "old")
    objects = {f"key{index}": os.urandom(1000) for index in range(10)}
    for key, body in objects.items():
        s3.put_object(Bucket=BUCKET, Key=key, Body=body)
    if case == "adopted-block":
        # The old metadata then adopts a shortened block, in which the later objects are a hole.
        s3.put_object(Bucket=BUCKET, Key="hole", Body=b"x" * 1000)
        s3.delete_object(Bucket=BUCKET, Key="hole")
        original_ids = list_block_ids(cluster)
        run_job(cluster)  # Only seals the block.
        wait_for_removal(cluster, original_ids)
        wait_until_settled(cluster)
    blocks = [block for block in list_blocks(cluster) if block["bucket"] == BUCKET]
    files = [Path(copy["file"]) for block in blocks for copy in block["copies"]]
    new_backup = create_backup(cluster, "new")

    restore_backup(cluster, old_backup)
    s3.put_object(Bucket=BUCKET, Key="later", Body=b"x" * 1000)
    wait_until(
        lambda: not wait_for_fsck_report(cluster, "--force-unfreeze")["deletes_frozen"],
        "fsck ends the freeze",
    )
    if case in ("deleted-block", "compacted-block"):
        s3.delete_object(Bucket=BUCKET, Key="first")
    if case == "archived-block":
        upload_blocks(cluster, [BLOCK_SIZE] * (10 - len(list_blocks(cluster))))
        run_job(cluster)
        assert len(list_stripes(cluster)) == 1
        wait_until_settled(cluster)
    elif case in REMOVAL_CASES:
        wait_for_removal(cluster, {block["id"] for block in blocks})
    wait_until(lambda: get_space(cluster)["tombstoned_copy_count"] == 0, "the pending deletes")
    if case not in REMOVAL_CASES:
        poll_until(lambda: not all(map(Path.exists, files)), 6)
    assert [file for file in files if not file.exists()] == []

    restore_backup(cluster, new_backup)
    wait_for_fsck_report(cluster)
    assert list_unreadable_keys(cluster, objects) == []
