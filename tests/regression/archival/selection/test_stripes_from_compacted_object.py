"""`--stripes-from` forms a listed stripe after compaction has shortened one object's block."""

import os
from collections.abc import Callable
from pathlib import Path

from support.archival import BUCKET, start_job
from support.cluster import Cluster, wait_until
from support.job_progress import poll_job_end
from support.storage import list_blocks


def test_listed_stripe_is_committed(tmp_path: Path, start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(
        rack_count=4, nodes_per_rack=4, settings='[maintenance]\ncompaction_interval = "1s"'
    )
    s3 = cluster.create_s3_client()  # One connection has one open block, which two objects fill.
    for index in range(11):
        for key in (f"listed-{index}", f"neighbor-{index}"):
            s3.put_object(Bucket=BUCKET, Key=key, Body=os.urandom(32_700))

    def list_block_ids() -> set[str]:
        return {block["id"] for block in list_blocks(cluster)}

    block_ids = list_block_ids()
    assert len(block_ids) == 11
    s3.delete_object(Bucket=BUCKET, Key="neighbor-0")
    wait_until(lambda: list_block_ids() - block_ids, "the compaction of the first block")
    list_path = tmp_path / "stripes.txt"
    list_path.write_text(" ".join(f"{BUCKET}/listed-{index}" for index in range(10)))
    start_job(cluster, "--stripes-from", list_path)
    status = poll_job_end(cluster)
    assert status["stripes_committed"] == 1, status["skipped"]
