"""A gateway that runs through a restore does not cause the deletion of the appends that it lost."""

import os
from collections.abc import Callable
from pathlib import Path

import pytest

from support.archival import BUCKET
from support.backups import create_backup, restore_backup, wait_for_fsck_report
from support.cluster import Cluster, wait_until
from support.polling import poll_until
from support.readability import list_unreadable_keys
from support.storage import get_space, list_blocks

SETTINGS = '[maintenance]\ncompaction_interval = "1s"\nmax_deleted_age = "1s"'
LOST_TAIL_BUG = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the deletion of a block drops its lost appends"
)


@pytest.mark.parametrize(
    "case", ["open-write", "open-block", pytest.param("deleted-block", marks=LOST_TAIL_BUG)]
)
def test_lost_appends_stay_after_restore(start_cluster: Callable[..., Cluster], case: str) -> None:
    cluster = start_cluster(settings=SETTINGS)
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
    old_backup = create_backup(cluster, "old")
    objects = {f"key{index}": os.urandom(1000) for index in range(10)}
    for key, body in objects.items():
        s3.put_object(Bucket=BUCKET, Key=key, Body=body)
    blocks = [block for block in list_blocks(cluster) if block["bucket"] == BUCKET]
    files = [Path(copy["file"]) for block in blocks for copy in block["copies"]]
    new_backup = create_backup(cluster, "new")

    restore_backup(cluster, old_backup)
    s3.put_object(Bucket=BUCKET, Key="later", Body=b"x" * 1000)
    wait_until(
        lambda: not wait_for_fsck_report(cluster, "--force-unfreeze")["deletes_frozen"],
        "fsck ends the freeze",
    )
    if case == "deleted-block":
        s3.delete_object(Bucket=BUCKET, Key="first")
    wait_until(lambda: get_space(cluster)["tombstoned_copy_count"] == 0, "the pending deletes")
    poll_until(lambda: not all(map(Path.exists, files)), 6)
    assert [file for file in files if not file.exists()] == []

    restore_backup(cluster, new_backup)
    wait_for_fsck_report(cluster)
    assert list_unreadable_keys(cluster, objects) == []
