"""Unsigned requests on closed connections do not make an idle gateway refuse uploads."""

import contextlib
import time
from collections.abc import Callable

from support.archival import BUCKET
from support.cluster import Cluster
from support.raw_http import read_response
from support.raw_s3 import RawS3Client


def test_concurrent_uploads_are_admitted(
    cleanup: contextlib.ExitStack, start_cluster: Callable[..., Cluster]
) -> None:
    client = RawS3Client(start_cluster(settings="[gateway]\nthreads = 1"))
    for _ in range(1000):
        with client.open_connection() as connection:
            connection.sendall(b"GET / HTTP/1.1\r\n\r\n")
    uploads = [cleanup.enter_context(client.open_connection()) for _ in range(100)]
    for upload in uploads:
        upload.sendall(client.format_header("PUT", f"/{BUCKET}/photo", {"Content-Length": "1"}))
    time.sleep(3)  # Longer than a request may wait for its admission.
    for upload in uploads:
        upload.sendall(b"x")
    assert {read_response(upload, "PUT").status_code for upload in uploads} == {200}
