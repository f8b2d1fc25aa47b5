"""GetObject ignores an unknown query parameter, also one that occurs twice."""

from collections.abc import Callable

from support.archival import BUCKET
from support.cluster import Cluster
from support.raw_s3 import RawS3Client
from support.s3 import RawRequest


def test_repeated_unknown_parameter_is_ignored(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster()
    client = RawS3Client(cluster)
    client.send_checked("PUT", f"/{BUCKET}/photo", b"pixels")
    request = RawRequest(cluster, "GET", f"/{BUCKET}/photo?tag=a&tag=b", {})
    assert client.send_bytes(request.header).body == b"pixels"
