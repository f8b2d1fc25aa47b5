"""`--unread-for` skips a block that was read just before its compaction."""

import random
import time
from collections.abc import Callable

from support.archival import BUCKET, count_skipped_blocks, run_job
from support.cluster import Cluster, wait_until
from support.storage import list_blocks

BLOCK_COUNT = 30


def test_read_blocks_are_skipped(start_cluster: Callable[..., Cluster]) -> None:
    settings = '[maintenance]\ncompaction_interval = "1s"'
    cluster = start_cluster(rack_count=4, nodes_per_rack=4, settings=settings)
    s3 = cluster.create_s3_client()  # One connection has one open block, which two objects fill.
    for index in range(BLOCK_COUNT + 1):
        for name in ("read", "neighbor"):
            s3.put_object(Bucket=BUCKET, Key=f"{name}-{index}", Body=random.randbytes(32_700))
    for name in ("read", "neighbor"):
        s3.delete_object(Bucket=BUCKET, Key=f"{name}-{BLOCK_COUNT}")
    original_ids = {block["id"] for block in list_blocks(cluster)}
    for index in range(BLOCK_COUNT):  # Spans a report interval.
        s3.get_object(Bucket=BUCKET, Key=f"read-{index}")["Body"].read()
        s3.delete_object(Bucket=BUCKET, Key=f"neighbor-{index}")
        time.sleep(0.15)
    wait_until(
        lambda: len({block["id"] for block in list_blocks(cluster)} - original_ids) >= BLOCK_COUNT,
        "the compaction",
    )

    status = run_job(cluster, "--unread-for", "1h")

    assert count_skipped_blocks(status)["recently-read"] >= BLOCK_COUNT
