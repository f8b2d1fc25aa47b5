"""At `max_connections`, a new connection evicts an idle one, whichever thread serves that."""

import contextlib
import time
from collections.abc import Callable

from support.archival import BUCKET
from support.cluster import Cluster
from support.polling import poll_until
from support.raw_http import send_and_receive
from support.raw_s3 import RawS3Client
from support.s3 import get_gateway_metric

MAX_CONNECTIONS = 64
PROBE_COUNT = 16


def test_new_connection_evicts_idle_connection(
    start_cluster: Callable[..., Cluster], cleanup: contextlib.ExitStack
) -> None:
    cluster = start_cluster(settings=f"[gateway]\nthreads = 8\nmax_connections = {MAX_CONNECTIONS}")
    client = RawS3Client(cluster)
    cleanup.enter_context(client.open_connection())
    for _ in range(MAX_CONNECTIONS - 1):
        connection = cleanup.enter_context(client.open_connection())
        connection.sendall(client.format_header("PUT", f"/{BUCKET}/a", {"Content-Length": "9"}))
    poll_until(lambda: get_gateway_metric(cluster, "connections") == MAX_CONNECTIONS, 5)
    for _ in range(PROBE_COUNT):
        time.sleep(0.5)  # The gateway marks a connection as idle after it has sent the response.
        # A served probe stays open, so that one connection is always idle.
        connection = cleanup.enter_context(client.open_connection())
        response = send_and_receive(connection, client.format_request("GET", f"/{BUCKET}/"))
        assert response.status_code == 200
