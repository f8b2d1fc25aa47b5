"""GetObject ignores an unknown query parameter, also one that occurs twice."""

from collections.abc import Callable

import pytest

from support.archival import BUCKET
from support.cluster import Cluster
from support.raw_s3 import RawS3Client
from support.s3 import RawRequest


@pytest.mark.xfail(strict=True, reason="the gateway refuses a repeated unknown query parameter")
def test_repeated_unknown_parameter_is_ignored(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster()
    client = RawS3Client(cluster)
    client.send_checked("PUT", f"/{BUCKET}/photo", b"pixels")
    request = RawRequest(cluster, "GET", f"/{BUCKET}/photo?tag=a&tag=b", {})
    assert client.send_bytes(request.header).body == b"pixels"
