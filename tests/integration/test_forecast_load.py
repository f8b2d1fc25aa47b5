"""The customer load that `archive plan` assumes."""

import time

import pytest

from support.archival import BLOCK_SIZE, BUCKET, upload_blocks
from support.objects import verify_objects

# Long enough for the reads to reach the archiver's load samples.
READ_DURATION_S = 3


def test_forecast_ignores_reads_that_ended_before_the_request(create_cluster) -> None:
    cluster = create_cluster(node_link="8Mbit/s", uplink="8Mbit/s", node_settings='capacity="4GiB"')
    objects = upload_blocks(cluster, [BLOCK_SIZE] * 40)
    s3 = cluster.create_s3_client()
    deadline = time.monotonic() + READ_DURATION_S
    while time.monotonic() < deadline:
        verify_objects(s3, BUCKET, objects)

    arguments = ("archive", "plan", "--older-than", "0s")
    after_reads_s = cluster.run_json(*arguments)["elapsed_s"]
    time.sleep(READ_DURATION_S)
    idle_s = cluster.run_json(*arguments)["elapsed_s"]
    assert after_reads_s == pytest.approx(idle_s, rel=0.2)
