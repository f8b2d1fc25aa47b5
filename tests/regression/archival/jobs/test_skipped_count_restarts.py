"""The number of skipped blocks of a running job does not fall at a takeover."""

import time
from collections.abc import Callable

from support.archival import (
    BLOCK_SIZE,
    BUCKET,
    count_skipped_blocks,
    create_slow_topology,
    start_job,
    upload_blocks,
    wait_for_stripes_in_flight,
)
from support.cluster import Cluster
from support.job_progress import poll_job_status
from support.s3 import delete_objects


def test_takeover_keeps_skipped_count(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(
        rack_count=4, nodes_per_rack=4, pack_objects=False, **create_slow_topology(50e3)
    )
    objects = upload_blocks(cluster, [BLOCK_SIZE] * 300)
    start_job(cluster)
    wait_for_stripes_in_flight(cluster)
    delete_objects(cluster.create_s3_client(), BUCKET, list(objects)[:40])
    before = poll_job_status(cluster, lambda status: status["skipped"])
    time.sleep(3)  # The job's record is stored once a second.
    cluster.stop(before["leader"])
    after = poll_job_status(
        cluster, lambda status: status["leader"] != before["leader"] and status["stripes_in_flight"]
    )
    assert after["state"] == "running"
    counts = [sum(count_skipped_blocks(status).values()) for status in (before, after)]
    assert 0 < counts[0] <= counts[1]
