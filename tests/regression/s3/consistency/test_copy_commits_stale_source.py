"""CopyObject takes effect at one instant, so its source is current when it commits.

Each test sends other requests during a copy, and expects a result that a serial order gives.
"""

import contextlib
import random
import time
from collections.abc import Iterator

from support.archival import BUCKET
from support.cluster import Cluster
from support.raw_http import read_response
from support.raw_s3 import RawS3Client
from support.s3 import MIB

ROUND_COUNT = 30
OLD_BODY = random.Random(1).randbytes(7 * MIB)
NEW_BODY = b"new"


@contextlib.contextmanager
def copy_concurrently(client: RawS3Client, target: str, headers: dict[str, str]) -> Iterator[None]:
    with client.open_connection() as connection:
        connection.sendall(client.format_request("PUT", target, headers=headers))
        time.sleep(0.008)  # The copy has then probably looked up its source.
        yield
        read_response(connection)


def test_copy_does_not_undo_later_copy(module_cluster: Cluster) -> None:
    client = RawS3Client(module_cluster)
    source, target = f"/{BUCKET}/draft", f"/{BUCKET}/published"
    headers = {"x-amz-copy-source": source}
    for _ in range(ROUND_COUNT):
        client.send_checked("PUT", source, OLD_BODY)
        with copy_concurrently(client, target, headers):
            client.send_checked("PUT", source, NEW_BODY)
            client.send_checked("PUT", target, headers=headers)
        assert client.send_checked("GET", target).body[:16] == NEW_BODY


def test_copy_does_not_commit_into_recreated_bucket(module_cluster: Cluster) -> None:
    client = RawS3Client(module_cluster)
    for index in range(ROUND_COUNT):
        bucket = f"/bucket-{index}/"
        client.send_checked("PUT", bucket)
        client.send_checked("PUT", f"{bucket}source", OLD_BODY)
        with copy_concurrently(client, f"{bucket}copy", {"x-amz-copy-source": f"{bucket}source"}):
            client.send_checked("DELETE", f"{bucket}source")
            if is_recreated := client.send_request("DELETE", bucket).status_code == 204:
                client.send_checked("PUT", bucket)
        if is_recreated:
            assert client.send_request("HEAD", f"{bucket}copy").status_code == 404
        client.send_checked("DELETE", f"{bucket}copy")


def test_conditional_self_copy_does_not_undo_put(module_cluster: Cluster) -> None:
    client = RawS3Client(module_cluster)
    target = f"/{BUCKET}/self"
    for _ in range(ROUND_COUNT):
        etag = client.send_checked("PUT", target, OLD_BODY).headers["etag"]
        headers = {
            "x-amz-copy-source": target,
            "x-amz-copy-source-if-match": etag,
            "x-amz-metadata-directive": "REPLACE",
            "x-amz-checksum-algorithm": "SHA256",
        }
        with copy_concurrently(client, target, headers):
            client.send_checked("PUT", target, NEW_BODY)
        assert client.send_checked("GET", target).body[:16] == NEW_BODY
