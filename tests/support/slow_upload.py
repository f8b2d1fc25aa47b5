"""A PUT that takes over the ten minutes of cluster time after which an idle write is aborted."""

import os
import time

from support.archival import BUCKET
from support.cluster import Cluster, wait_until
from support.fake_clock import FakeClock
from support.objects import verify_objects
from support.raw_s3 import RawS3Client
from support.s3 import MIB
from support.storage import get_space
from support.streaming_put import StreamingPut

# A gateway renews a write after a minute of its monotonic clock, which FakeClock does not shift.
DURATION_S = 75
# By elapsed seconds. Cluster time advances by under 600 s in any 65 s, and by 675 s in all.
CLOCK_OFFSETS_S = {2: 450, 68: 600}
SLOW_UPLOAD_SETTINGS = '[gateway]\nmin_transfer_rate = "512B/s"'
SLOW_BYTES_PER_S = 640


def verify_slow_upload(cluster: Cluster, tail_bytes: int) -> None:
    """Sends one whole block and then part of `tail_bytes` slowly, and expects success.

    `cluster` must have SLOW_UPLOAD_SETTINGS.
    """
    clock = FakeClock(cluster, cluster.directory / "clock")
    clock.restart()
    body = os.urandom(MIB + tail_bytes)
    put = StreamingPut(RawS3Client(cluster), f"/{BUCKET}/video", body)
    put.send_bytes(MIB)
    with put.send_in_background(SLOW_BYTES_PER_S):
        wait_until(lambda: get_space(cluster)["pending_copy_count"], "an open write")
        for elapsed_s in range(DURATION_S):
            if elapsed_s in CLOCK_OFFSETS_S:
                clock.set_offset(CLOCK_OFFSETS_S[elapsed_s])
            time.sleep(1)
    response = put.finish_request()
    assert response.status_code == 200, response.get_element("Message")
    verify_objects(cluster.create_s3_client(), BUCKET, {"video": body})
