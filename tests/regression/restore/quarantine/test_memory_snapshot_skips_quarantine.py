"""The files of an expired write get the quarantine if their nodes cannot rule out a rollback.

Processes cannot be returned to snapshots of their memory here, so the test builds the resulting
state: the voters have an open write on an unchanged branch, its gateway is gone, and its nodes
have restarted without their marks.
"""

import os
from collections.abc import Callable
from pathlib import Path

import pytest

from support.archival import BUCKET
from support.cluster import Cluster, wait_until
from support.fake_clock import FakeClock
from support.raw_s3 import RawS3Client
from support.s3 import MIB
from support.storage import get_space, list_piece_files, wait_until_settled
from support.streaming_put import StreamingPut

WRITE_TIMEOUT_S = 600


@pytest.mark.parametrize("are_marks_lost", [True, False], ids=["marks-lost", "gateway-crash"])
def test_files_of_expired_write(
    tmp_path: Path, start_cluster: Callable[..., Cluster], are_marks_lost: bool
) -> None:
    cluster = start_cluster()
    clock = FakeClock(cluster, tmp_path / "clock")
    clock.restart()
    put = StreamingPut(RawS3Client(cluster), f"/{BUCKET}/video", os.urandom(8 * MIB))
    put.send_bytes(7 * MIB)
    wait_until(lambda: len(list_piece_files(cluster)) >= 3 * 6, "six blocks")
    gateways = [process["name"] for process in cluster.list_processes("gateway")]
    cluster.stop(*gateways)
    files = set(list_piece_files(cluster))
    assert get_space(cluster)["pending_copy_count"] >= len(files)
    if are_marks_lost:
        nodes = [process["name"] for process in cluster.list_processes("node")]
        cluster.stop(*nodes)
        for path in cluster.directory.glob("*/history"):
            path.unlink()
        cluster.start(*nodes)

    clock.set_offset(WRITE_TIMEOUT_S + 30)
    wait_until(lambda: get_space(cluster)["pending_copy_count"] == 0, "the expiry of the write")
    wait_until_settled(cluster)
    if are_marks_lost:
        assert files <= set(list_piece_files(cluster))
        clock.set_offset(WRITE_TIMEOUT_S + 4 * 24 * 3600)
    wait_until(lambda: not list_piece_files(cluster), "the deletion of the files")
