"""The gateway survives a PUT whose chunked body has a trailer field of over 64 KiB."""

import urllib.parse
from collections.abc import Callable

from support.archival import BUCKET
from support.cluster import Cluster
from support.raw_http import encode_chunked
from support.raw_s3 import RawS3Client


def test_gateway_survives_long_trailer_field(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster()
    s3 = cluster.create_s3_client(cluster.run_json("key", "create", "--bucket", BUCKET))
    url = urllib.parse.urlsplit(
        s3.generate_presigned_url("put_object", {"Bucket": BUCKET, "Key": "photo"})
    )
    header = (
        f"PUT {url.path}?{url.query} HTTP/1.1\r\n"
        f"Host: {url.netloc}\r\nTransfer-Encoding: chunked\r\n\r\n"
    )
    client = RawS3Client(cluster)
    client.send_bytes(header.encode() + encode_chunked(b"a", trailer=f"x-note: {'y' * 70_000}"))
    assert client.send_request("GET", f"/{BUCKET}/").status_code == 200
    assert cluster.list_crashes() == []
