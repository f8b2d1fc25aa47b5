"""At `max_connections`, stalled and abandoned requests give way, and steady ones do not."""

import contextlib
import time
from collections.abc import Callable

import pytest

from support.archival import BUCKET
from support.cluster import Cluster, wait_until
from support.raw_http import send_and_receive
from support.raw_s3 import RawS3Client
from support.s3 import KIB, MIB, get_gateway_metric

MAX_CONNECTIONS = 16
SETTINGS = f'[gateway]\nmax_connections = {MAX_CONNECTIONS}\ntransfer_timeout = "100s"\nthreads = 1'
TARGET = f"/{BUCKET}/video"
FULL_GATEWAY = pytest.param(
    MAX_CONNECTIONS,
    marks=pytest.mark.xfail(strict=False, reason="a slow reader looks stalled in its first wait"),
)


@pytest.mark.parametrize("reader_count", [MAX_CONNECTIONS - 2, FULL_GATEWAY])
def test_silent_connections_evict_no_steady_reader(
    cleanup: contextlib.ExitStack, start_cluster: Callable[..., Cluster], reader_count: int
) -> None:
    client = RawS3Client(start_cluster(settings=SETTINGS))
    client.send_checked("PUT", TARGET, bytes(4 * MIB))
    streams = []
    for _ in range(reader_count):
        connection = cleanup.enter_context(client.open_connection())
        connection.sendall(client.format_request("GET", TARGET, headers={"Connection": "close"}))
        streams.append(cleanup.enter_context(connection.makefile("rb")))
        streams[-1].read(KIB)
    for _ in range(40):
        cleanup.enter_context(client.open_connection())
        for stream in streams:
            stream.read(KIB)
        time.sleep(0.1)
    assert min(len(stream.read()) for stream in streams) > 4 * MIB - 41 * KIB


@pytest.mark.xfail(strict=False, reason="a silent connection gives way before a stalled download")
def test_stalled_downloads_give_way_to_clients_that_send_late(
    cleanup: contextlib.ExitStack, start_cluster: Callable[..., Cluster]
) -> None:
    client = RawS3Client(start_cluster(settings=SETTINGS))
    client.send_checked("PUT", TARGET, bytes(16 * MIB))
    for _ in range(MAX_CONNECTIONS):
        connection = cleanup.enter_context(client.open_connection())
        connection.sendall(client.format_request("GET", TARGET))
    time.sleep(3)
    connections = []
    for _ in range(2):
        connections.append(cleanup.enter_context(client.open_connection()))
        time.sleep(0.2)
    for connection in connections:
        assert send_and_receive(connection, client.format_request("GET", "/")).status_code == 200


def test_uploads_that_stall_after_some_bytes_give_way(
    cleanup: contextlib.ExitStack, start_cluster: Callable[..., Cluster]
) -> None:
    client = RawS3Client(start_cluster(settings=SETTINGS))
    header = client.format_header("PUT", TARGET, {"Content-Length": str(MIB)})
    for _ in range(MAX_CONNECTIONS):
        cleanup.enter_context(client.open_connection()).sendall(header + bytes(256 * KIB))
    time.sleep(2)
    wait_until(lambda: client.send_request("GET", "/").status_code == 200, "a GET is served", 30)


def test_conditional_deletes_end_when_their_client_leaves(
    start_cluster: Callable[..., Cluster]
) -> None:
    cluster = start_cluster()
    client = RawS3Client(cluster)
    body = b"<Delete>" + 1000 * b"<Object><Key>k</Key><ETag>x</ETag></Object>" + b"</Delete>"
    with client.open_connection() as connection:
        connection.sendall(client.format_request("POST", f"/{BUCKET}/?delete", body))
        wait_until(lambda: "deleting:" in cluster.read_log("gateway0"), "the first delete")
    started_count = cluster.read_log("gateway0").count("deleting:")
    wait_until(lambda: get_gateway_metric(cluster, "connections") == 0, "the request ends")
    assert cluster.read_log("gateway0").count("deleting:") < started_count + 100
