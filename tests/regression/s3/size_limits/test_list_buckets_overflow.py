"""ListBuckets and the expiry of uploads work when the list of all buckets exceeds 16 MiB.

CreateBucket may refuse a bucket.
"""

from collections.abc import Callable

from support.cluster import Cluster
from support.polling import poll_until
from support.processes import restart_processes
from support.raw_s3 import RawS3Client

BUCKET_COUNT = 230_000


def test_many_buckets_are_listed_and_expired(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster()
    client = RawS3Client(cluster)
    client.send_checked("PUT", "/aaa/")
    client.send_checked("POST", "/aaa/video?uploads")
    client.send_requests((("PUT", f"/b{index:062}/") for index in range(BUCKET_COUNT)), 256)
    assert client.send_request("GET", "/?max-buckets=10").status_code == 200

    cluster.initialize(rack_count=3, nodes_per_rack=1, settings='[gateway]\nupload_expiry = "3s"')
    restart_processes(cluster, "gateway0")
    assert poll_until(
        lambda: b"<Upload>" not in client.send_checked("GET", "/aaa/?uploads").body, 30
    )
