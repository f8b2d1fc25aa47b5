"""A copy whose client has closed its connection does not commit."""

import contextlib
from collections.abc import Callable

import pytest

from support.archival import BUCKET
from support.cluster import Cluster, wait_until
from support.monitoring import find_metric, list_names
from support.raw_s3 import RawS3Client
from support.s3 import MIB

SOURCE, DESTINATION = f"/{BUCKET}/source", f"/{BUCKET}/destination"
COPY_COUNT_PATTERN = r'gateway_requests_total\{operation="CopyObject".*\}'


@pytest.mark.parametrize("source_size", [1000, 8 * MIB])
def test_abandoned_copy_keeps_later_put(
    start_cluster: Callable[..., Cluster], source_size: int
) -> None:
    cluster = start_cluster(rack_count=3, nodes_per_rack=1)
    client = RawS3Client(cluster)
    client.send_checked("PUT", SOURCE, bytes(source_size))
    request = client.format_request("PUT", DESTINATION, headers={"x-amz-copy-source": SOURCE})
    nodes = list_names(cluster, "node")
    cluster.pause(*nodes)
    try:
        with contextlib.closing(client.open_connection()) as connection:
            connection.sendall(request)
            assert connection.recv(4096).startswith(b"HTTP/1.1 200")  # The keep-alive.
        client.send_checked("PUT", DESTINATION, b"")  # An empty object needs no node.
    finally:
        cluster.resume(*nodes)
    wait_until(lambda: find_metric(cluster, "gateway0", COPY_COUNT_PATTERN), "the copy ends")
    assert len(client.send_checked("GET", DESTINATION).body) == 0
