"""A PUT in progress survives the loss of all holders of a finished block, one at a time.

If they are lost at once, it fails and the old version stays.
"""

import os
import time
from collections.abc import Callable

import pytest

from support.archival import BUCKET
from support.cluster import Cluster, wait_until
from support.disks import has_min_size
from support.objects import verify_objects
from support.raw_s3 import RawS3Client
from support.s3 import MIB
from support.storage import list_piece_files
from support.streaming_put import StreamingPut

SETTINGS = '[gateway]\nmin_transfer_rate = "512B/s"'
LOSS_INTERVAL_S = 8  # A node counts as down after 3 s.
BODY = os.urandom(2 * MIB + 100)


def list_holders(cluster: Cluster) -> list[str]:
    """Returns the node of each file that has a whole block."""
    paths = list_piece_files(cluster)
    return [path.parents[2].name for path in paths if has_min_size(path, MIB)]


def start_put(cluster: Cluster, body: bytes) -> StreamingPut:
    put = StreamingPut(RawS3Client(cluster), f"/{BUCKET}/video", body)
    put.send_bytes(MIB + 1)
    wait_until(lambda: len(list_holders(cluster)) >= 3, "the first block's replicas")
    time.sleep(1)  # For the nodes' responses to reach the gateway.
    return put


def test_put_survives_successive_losses(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(rack_count=7, settings=SETTINGS)
    put = start_put(cluster, BODY)
    with put.send_in_background(1024):
        for node in sorted(set(list_holders(cluster)))[:3]:
            cluster.stop(node)
            time.sleep(LOSS_INTERVAL_S)
    assert put.finish_request().status_code == 200
    verify_objects(cluster.create_s3_client(), BUCKET, {"video": BODY})


@pytest.mark.parametrize("size", [2 * MIB, len(BODY)], ids=["dedicated", "packed_remainder"])
def test_put_fails_after_simultaneous_losses(
    start_cluster: Callable[..., Cluster], size: int
) -> None:
    cluster = start_cluster(rack_count=7, settings=SETTINGS)
    s3 = cluster.create_s3_client()
    s3.put_object(Bucket=BUCKET, Key="video", Body=b"")
    put = start_put(cluster, BODY[:size])
    with put.send_in_background(1024):
        cluster.stop(*set(list_holders(cluster)))
        time.sleep(LOSS_INTERVAL_S)
    assert put.finish_request().status_code == 503
    verify_objects(s3, BUCKET, {"video": b""})
