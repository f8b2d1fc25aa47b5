"""GETs of an unreadable object do not use up the read-ahead of other downloads."""

import contextlib
import os
import time
from collections.abc import Callable

import pytest

from support.archival import BUCKET
from support.cluster import Cluster, wait_until
from support.monitoring import find_metric
from support.raw_s3 import RawS3Client
from support.s3 import MIB
from support.storage import list_blocks

OBJECT_BYTES = 8 * MIB
ABANDONED_GET_COUNT = 5


@pytest.mark.parametrize("is_unreadable", [True, False], ids=["unreadable", "control"])
def test_healthy_download_reads_ahead(
    start_cluster: Callable[..., Cluster], is_unreadable: bool
) -> None:
    # With a cache, the abandoned GETs would share their reads.
    settings = "[gateway]\ncache_memory = 0"
    cluster = start_cluster(rack_count=3, nodes_per_rack=3, settings=settings, pack_objects=False)
    client = RawS3Client(cluster)
    body = os.urandom(OBJECT_BYTES)
    for index in range(10):
        client.send_checked("PUT", f"/{BUCKET}/{index}", body)
    holders = {
        block["key"]: {copy["node"] for copy in block["copies"]} for block in list_blocks(cluster)
    }
    healthy_key = min(holders, key=lambda key: len(holders[key] & holders["0"]))
    if is_unreadable:
        cluster.stop(*holders["0"])

    def get_requested_bytes() -> float:
        return find_metric(cluster, "gateway0", r"\w*read_bytes_total\S*") or 0

    for _ in range(ABANDONED_GET_COUNT):
        previous_bytes = get_requested_bytes()
        with client.open_connection(4096) as connection:
            connection.sendall(client.format_request("GET", f"/{BUCKET}/0"))
            wait_until(lambda: get_requested_bytes() > previous_bytes, "the GET has started")
    time.sleep(3)  # The limiter forgets earlier arrivals.

    previous_bytes = get_requested_bytes()
    with contextlib.closing(client.open_connection(4096)) as connection:
        connection.sendall(client.format_request("GET", f"/{BUCKET}/{healthy_key}"))
        # Read-ahead is requested before the first byte of the response is sent.
        assert connection.recv(12) == b"HTTP/1.1 200"
        assert get_requested_bytes() - previous_bytes == OBJECT_BYTES
