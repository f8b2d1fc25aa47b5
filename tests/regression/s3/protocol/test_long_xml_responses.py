"""XML documents that are sent in chunks arrive whole."""

import urllib.parse

from support.archival import BUCKET
from support.cluster import Cluster
from support.raw_s3 import RawS3Client


def test_listing_and_deletion_of_long_keys(module_cluster: Cluster) -> None:
    keys = [f"{index:03}".ljust(1024, "&") for index in range(300)]
    requests = [("PUT", f"/{BUCKET}/{urllib.parse.quote(key)}") for key in keys]
    RawS3Client(module_cluster).send_requests(requests)
    s3 = module_cluster.create_s3_client()
    listing = s3.list_objects_v2(Bucket=BUCKET)
    assert [entry["Key"] for entry in listing["Contents"]] == keys
    result = s3.delete_objects(Bucket=BUCKET, Delete={"Objects": [{"Key": key} for key in keys]})
    assert [entry["Key"] for entry in result["Deleted"]] == keys
    for response in (listing, result):
        assert response["ResponseMetadata"]["HTTPHeaders"]["transfer-encoding"] == "chunked"


def test_bucket_list_spans_pages(module_cluster: Cluster) -> None:
    names = [f"a{index:062}" for index in range(5000)]
    RawS3Client(module_cluster).send_requests([("PUT", f"/{name}/") for name in names])
    buckets = module_cluster.create_s3_client().list_buckets()["Buckets"]
    assert [entry["Name"] for entry in buckets] == [*names, BUCKET]
    client = RawS3Client(module_cluster)
    with client.open_connection() as connection:
        connection.sendall(client.format_request("GET", "/").replace(b"HTTP/1.1", b"HTTP/1.0"))
        response = connection.makefile("rb").read()
    assert b"chunked" not in response and response.endswith(b"</ListAllMyBucketsResult>")
