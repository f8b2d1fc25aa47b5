"""Replacing an object's metadata keeps the checksum that a concurrent PUT of its bytes adds."""

import base64
import hashlib
from collections.abc import Callable

from support.archival import BUCKET
from support.cluster import Cluster
from support.raw_s3 import RawS3Client

ROUND_COUNT = 400
CHECKSUM = base64.b64encode(hashlib.sha256(b"").digest()).decode()


def test_self_copy_keeps_checksum_of_concurrent_put(start_cluster: Callable[..., Cluster]) -> None:
    client = RawS3Client(start_cluster())
    target = f"/{BUCKET}/marker"
    requests = [
        ("PUT", target, b"", {"x-amz-copy-source": target, "x-amz-metadata-directive": "REPLACE"}),
        ("PUT", target, b"", {"x-amz-checksum-sha256": CHECKSUM}),
    ]
    for _ in range(ROUND_COUNT):
        client.send_checked("PUT", target)
        requests.reverse()
        assert [response.status_code for response in client.send_requests(requests)] == [200, 200]
        response = client.send_checked("HEAD", target, headers={"x-amz-checksum-mode": "ENABLED"})
        assert response.headers.get("x-amz-checksum-sha256") == CHECKSUM
