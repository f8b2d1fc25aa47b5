"""A date cannot tell two versions of one second apart, so it resumes no download."""

from support.archival import BUCKET
from support.cluster import Cluster
from support.raw_s3 import RawS3Client


def test_only_the_etag_resumes_a_download(module_cluster: Cluster) -> None:
    client, target = RawS3Client(module_cluster), f"/{BUCKET}/photo"
    client.send_checked("PUT", target, b"pixels")
    validators = client.send_checked("HEAD", target).headers
    for name, expected_body in (("etag", b"els"), ("last-modified", b"pixels")):
        headers = {"Range": "bytes=3-", "If-Range": validators[name]}
        assert client.send_request("GET", target, headers=headers).body == expected_body
