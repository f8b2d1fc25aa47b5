"""A restore of its metadata group forgets the write of a PUT that is in flight."""

import os
from collections.abc import Callable

import pytest

from support.archival import BUCKET, list_copy_files
from support.backups import create_backup
from support.cluster import Cluster, wait_until
from support.meta_groups import generate_keys, restore_group
from support.raw_s3 import RawS3Client
from support.s3 import MIB
from support.streaming_put import StreamingPut

GROUP_COUNT = 2
RESTORED_GROUP = 1


@pytest.mark.xfail(strict=False, reason="the refused commit is reported as an internal error")
def test_put_succeeds_or_is_unavailable(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(meta_group_count=GROUP_COUNT)
    key = next(generate_keys(BUCKET, "video", RESTORED_GROUP, GROUP_COUNT))
    put = StreamingPut(RawS3Client(cluster), f"/{BUCKET}/{key}", os.urandom(8 * MIB))
    put.send_bytes(MIB)
    with put.send_in_background():
        wait_until(lambda: list_copy_files(cluster), "the write's first file")
        backup = create_backup(cluster)
        put_file_count = len(list_copy_files(cluster))
    put.send_bytes(5 * MIB)
    with put.send_in_background():
        wait_until(lambda: len(list_copy_files(cluster)) > put_file_count, "later copies")
        restore_group(cluster, RESTORED_GROUP, backup)
    assert put.finish_request().status_code in (200, 503)
