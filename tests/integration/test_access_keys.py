"""Access keys are created, limited and revoked while the cluster runs."""

import urllib.request
from typing import Any

import botocore.exceptions
import pytest

from support.cluster import Cluster, wait_until
from support.s3 import create_bucket, expect_error, read_object


@pytest.fixture
def cluster(create_cluster) -> Cluster:
    return create_cluster(rack_count=3, nodes_per_rack=1)


def is_refused(s3: Any) -> bool:
    try:
        s3.list_buckets()
    except botocore.exceptions.ClientError as error:
        return bool(error.response["Error"]["Code"] == "InvalidAccessKeyId")
    return False


def test_key_is_limited_to_its_access_and_buckets(cluster: Cluster, s3: Any, bucket: str) -> None:
    private = create_bucket(s3)
    for name in (bucket, private):
        s3.put_object(Bucket=name, Key="photo", Body=b"pixels")
    reader = cluster.create_s3_client(key=cluster.run_json("key", "create", "--read-only"))
    writer = cluster.create_s3_client(key=cluster.run_json("key", "create", "--bucket", bucket))

    assert read_object(reader, private, "photo") == b"pixels"
    writer.copy_object(Bucket=bucket, Key="copy", CopySource=f"{bucket}/photo")
    assert [entry["Name"] for entry in writer.list_buckets()["Buckets"]] == [bucket]
    target = {"Bucket": bucket, "Key": "photo"}
    for operation, arguments in [
        (reader.put_object, target),
        (reader.delete_object, target),
        (reader.delete_objects, {"Bucket": bucket, "Delete": {"Objects": [{"Key": "photo"}]}}),
        (reader.create_multipart_upload, target),
        (reader.create_bucket, {"Bucket": "another"}),
        (writer.create_bucket, {"Bucket": "another"}),
        (writer.list_objects_v2, {"Bucket": private}),
        (writer.get_object, {"Bucket": private, "Key": "photo"}),
        (writer.copy_object, target | {"CopySource": f"{private}/photo"}),
    ]:
        with expect_error("AccessDenied"):
            operation(**arguments)
    assert read_object(s3, bucket, "photo") == b"pixels"


def test_initial_key_is_rotated_and_deletes_name_their_key(
    cluster: Cluster, s3: Any, bucket: str
) -> None:
    initial_key = cluster.get_summary()["access_key"]
    key = cluster.run_json("key", "create", "--description", "rotation")
    new_client = cluster.create_s3_client(key=key)
    new_client.put_object(Bucket=bucket, Key="a\nb", Body=b"x")

    cluster.run("key", "revoke", initial_key)

    wait_until(lambda: is_refused(s3), "the revocation")
    cluster.stop("gateway0")
    cluster.start()
    assert is_refused(s3)
    new_client.delete_object(Bucket=bucket, Key="a\nb")
    (line,) = [line for line in cluster.read_log("gateway0").splitlines() if "/a%0Ab" in line]
    assert f"access_key={key['access_key']}" in line and line.endswith(f"/{bucket}/a%0Ab")
    listing = cluster.run_json("key", "list")["keys"]
    assert {entry["access_key"]: entry["revoked"] for entry in listing} == {
        initial_key: True,
        key["access_key"]: False,
    }
    assert key["secret_key"] not in str(listing) + cluster.run("key", "list").stdout
    assert "no such key" in cluster.run("key", "revoke", "UNKNOWN", check=False).stderr


@pytest.mark.parametrize("signature_version", ["s3", "s3v4"])
def test_presigned_url_works_through_a_cdn(
    cluster: Cluster, bucket: str, signature_version: str
) -> None:
    s3 = cluster.create_s3_client(signature_version=signature_version)
    s3.put_object(Bucket=bucket, Key="photo", Body=b"pixels")
    url = s3.generate_presigned_url("get_object", {"Bucket": bucket, "Key": "photo"})
    request = urllib.request.Request(url, headers={"X-Amz-Cf-Id": "request-1"})
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    assert opener.open(request, timeout=60).read() == b"pixels"
