"""Connections without credentials do not lock signed clients out of a gateway.

Over `max_connections` connections pipeline unsigned requests and do not read the error responses.
"""

import contextlib
import socket
import time
from collections.abc import Callable

from support.archival import BUCKET
from support.cluster import Cluster
from support.raw_s3 import RawS3Client
from support.s3 import KIB

MAX_CONNECTIONS = 128
# The error document repeats the percent-encoded path twice, so each response has about 6 KiB.
UNSIGNED_REQUESTS = 200 * f"POST /{BUCKET}/{'!' * 1000} HTTP/1.1\r\n\r\n".encode()


def test_signed_client_is_served(
    start_cluster: Callable[..., Cluster], cleanup: contextlib.ExitStack
) -> None:
    cluster = start_cluster(settings=f"[gateway]\nthreads = 2\nmax_connections = {MAX_CONNECTIONS}")
    client = RawS3Client(cluster)
    target = f"/{BUCKET}/photo"
    client.send_checked("PUT", target, b"pixels")
    for _ in range(MAX_CONNECTIONS + 8):
        connection = cleanup.enter_context(client.open_connection(receive_buffer_bytes=4 * KIB))
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, len(UNSIGNED_REQUESTS))
        with contextlib.suppress(OSError):
            connection.sendall(UNSIGNED_REQUESTS)
    for _ in range(6):
        time.sleep(2)
        assert client.send_request("GET", target).status_code == 200
