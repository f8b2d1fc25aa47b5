"""After an undetected rollback of the metadata, the files of an acknowledged PUT are kept.

The voters are copied while the PUT is open. After its 200 they return to that copy, and the nodes
lose their unsynced history marks. The write then expires, and its files must get the quarantine.
"""

import os
import shutil
from collections.abc import Callable
from pathlib import Path

from support.archival import BUCKET
from support.cluster import Cluster, wait_until
from support.fake_clock import FakeClock
from support.metalog_cluster import VOTERS
from support.polling import poll_until
from support.raw_s3 import RawS3Client
from support.s3 import MIB
from support.storage import get_space, list_blocks, list_piece_files
from support.streaming_put import StreamingPut

WRITE_TIMEOUT_S = 600


def test_files_of_expired_write_stay_after_rollback(
    tmp_path: Path, start_cluster: Callable[..., Cluster]
) -> None:
    cluster = start_cluster()
    put = StreamingPut(RawS3Client(cluster), f"/{BUCKET}/video", os.urandom(8 * MIB))
    put.send_bytes(7 * MIB)
    with put.send_in_background():
        wait_until(lambda: len(list_piece_files(cluster)) >= 3 * 7, "seven blocks")
        cluster.stop(*VOTERS)
        for voter in VOTERS:
            shutil.copytree(
                cluster.directory / voter, tmp_path / voter, ignore=shutil.ignore_patterns("etcd")
            )
        cluster.start(*VOTERS)
    assert put.finish_request().status_code == 200
    files = [Path(copy["file"]) for block in list_blocks(cluster) for copy in block["copies"]]

    cluster.stop()
    for path in cluster.directory.glob("*/history"):
        path.unlink()
    for voter in VOTERS:
        shutil.rmtree(cluster.directory / voter)
        (tmp_path / voter).rename(cluster.directory / voter)
    clock = FakeClock(cluster, tmp_path / "clock")
    clock.restart()
    clock.set_offset(WRITE_TIMEOUT_S + 30)
    poll_until(lambda: get_space(cluster)["pending_copy_count"] == 0, 30)
    poll_until(lambda: not all(map(Path.exists, files)), 10)
    assert [file for file in files if not file.exists()] == []
