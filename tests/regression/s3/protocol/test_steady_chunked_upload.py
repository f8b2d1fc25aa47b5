"""A chunked PUT above `min_transfer_rate` may take longer than `transfer_timeout`."""

import time
from collections.abc import Callable

from support.archival import BUCKET
from support.cluster import Cluster
from support.raw_http import send_and_receive
from support.raw_s3 import RawS3Client
from support.s3 import KIB

CHUNK = 8 * KIB * b"x"
CHUNK_COUNT = 40


def test_steady_chunks_are_stored(start_cluster: Callable[..., Cluster]) -> None:
    client = RawS3Client(start_cluster(settings='[gateway]\ntransfer_timeout = "5s"'))
    target = f"/{BUCKET}/video"
    with client.open_connection() as connection:
        connection.sendall(client.format_header("PUT", target, {"Transfer-Encoding": "chunked"}))
        for _ in range(CHUNK_COUNT):
            connection.sendall(b"%x\r\n%s\r\n" % (len(CHUNK), CHUNK))
            time.sleep(0.2)
        assert send_and_receive(connection, b"0\r\n\r\n").status_code == 200
    assert client.send_checked("GET", target).body == CHUNK_COUNT * CHUNK
