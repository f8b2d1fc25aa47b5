"""An empty voter catches up although a data block of the writer is corrupt.

Three other voters have intact databases.
"""

import contextlib
import os
import shutil
import time
from collections.abc import Callable
from pathlib import Path

from support.archival import BUCKET
from support.backups import create_backup
from support.cluster import Cluster, wait_until
from support.metalog_cluster import VOTERS
from support.monitoring import is_healthy, list_names, wait_for_writer
from support.polling import poll_until
from support.raw_s3 import RawS3Client
from support.storage import flip_byte
from support.voter_database import get_database_directory

EMPTY_VOTER = "meta4"
MAX_REJECTION_COUNT = 8


def find_bottom_table(database_directory: Path) -> Path | None:
    """Returns a finished table of the bottom level, which alone is compressed with Zstandard."""
    for path in database_directory.glob("*.sst"):
        with contextlib.suppress(FileNotFoundError):
            if b"ZSTD" in path.read_bytes()[-4096:] and time.time() - path.stat().st_mtime > 1:
                return path
    return None


def test_empty_voter_catches_up(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(settings='[meta]\nlog_retention = "1MiB"')
    cluster.stop(EMPTY_VOTER)
    shutil.rmtree(cluster.directory / EMPTY_VOTER)
    client = RawS3Client(cluster)
    for index in range(400):  # Over `log_retention`, so that the voter needs a checkpoint.
        headers = {"Content-Disposition": os.urandom(6000).hex()}
        client.send_checked("PUT", f"/{BUCKET}/{index}", headers=headers)
    # Without further writes no compaction reads the table, as at the bottom of a large database.
    cluster.stop(*set(list_names(cluster)) - set(VOTERS))
    create_backup(cluster)  # Flushes the writer's memtable.
    directory = get_database_directory(cluster, wait_for_writer(cluster))
    table = wait_until(lambda: find_bottom_table(directory), "a compaction to the bottom level")
    flip_byte(table, table.stat().st_size // 2)

    def count_rejections() -> int:
        return cluster.read_log(EMPTY_VOTER).count("checkpoint rejected")

    cluster.start(EMPTY_VOTER, wait=False)
    poll_until(
        lambda: is_healthy(cluster, EMPTY_VOTER) or count_rejections() > MAX_REJECTION_COUNT, 60
    )
    assert is_healthy(cluster, EMPTY_VOTER), f"rejection_count={count_rejections()}"
