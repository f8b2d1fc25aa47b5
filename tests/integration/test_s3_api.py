"""The S3 operations, through boto3."""

import base64
import hashlib
import random
import urllib.error
import urllib.parse
import urllib.request
import zlib
from typing import Any

import pytest

from support.cluster import Cluster, wait_until
from support.s3 import KIB, MIB, create_bucket, expect_error, read_object, send_raw_request

BLOCK_SIZE = 2 * MIB + 512 * KIB
MIN_PART_SIZE = 5 * MIB


@pytest.fixture(scope="module")
def cluster(create_module_cluster) -> Cluster:
    settings = f"[cluster]\nmax_block_size = {BLOCK_SIZE}"
    return create_module_cluster(settings=settings)


def fetch_url(url: str, method: str = "GET", **arguments: Any) -> tuple[int, bytes]:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        with opener.open(urllib.request.Request(url, method=method, **arguments)) as response:
            return response.status, response.read()
    except urllib.error.HTTPError as error:
        return error.code, error.read()


def upload_parts(
    s3: Any, bucket: str, bodies: list[bytes], **checksum: str
) -> tuple[dict[str, str], list[dict[str, Any]]]:
    """Returns the arguments that name a new upload of "key", and its part list."""
    upload = {"Bucket": bucket, "Key": "key"}
    upload["UploadId"] = s3.create_multipart_upload(**upload, **checksum)["UploadId"]
    parts = []
    for number, body in enumerate(bodies, 1):
        response = s3.upload_part(**upload, PartNumber=number, Body=body, **checksum)
        parts.append({"PartNumber": number, "ETag": response["ETag"]})
    return upload, parts


@pytest.mark.parametrize("size", [0, 1, 4097, MIB, MIB + 1, BLOCK_SIZE, 20 * BLOCK_SIZE + 1])
def test_object_round_trips(s3: Any, bucket: str, size: int) -> None:
    body = random.Random(size).randbytes(size)
    response = s3.put_object(Bucket=bucket, Key="key", Body=body)
    assert response["ETag"] == f'"{hashlib.md5(body).hexdigest()}"'
    assert s3.head_object(Bucket=bucket, Key="key")["ContentLength"] == size
    assert read_object(s3, bucket, "key") == body


def test_ranges_cross_blocks(s3: Any, bucket: str) -> None:
    generator = random.Random(1)
    body = generator.randbytes(3 * BLOCK_SIZE)
    s3.put_object(Bucket=bucket, Key="key", Body=body)
    boundaries = [0, 4095, MIB, BLOCK_SIZE - 1, BLOCK_SIZE, len(body) - 1]
    for first in boundaries:
        for last in (first, generator.randrange(first, len(body))):
            assert read_object(s3, bucket, "key", Range=f"bytes={first}-{last}") == (
                body[first:][: last - first + 1]
            )
    assert read_object(s3, bucket, "key", Range="bytes=-5") == body[-5:]


def test_range_past_the_end_is_cut(s3: Any, bucket: str) -> None:
    s3.put_object(Bucket=bucket, Key="key", Body=bytes(range(100)))
    response = s3.get_object(Bucket=bucket, Key="key", Range="bytes=50-999")
    assert response["ResponseMetadata"]["HTTPStatusCode"] == 206
    assert response["ContentRange"] == "bytes 50-99/100"
    assert response["Body"].read() == bytes(range(50, 100))
    with expect_error("InvalidRange"):
        read_object(s3, bucket, "key", Range="bytes=100-")


def test_bucket_lifecycle(s3: Any, bucket: str) -> None:
    assert bucket in [entry["Name"] for entry in s3.list_buckets()["Buckets"]]
    keys = ["a", " ", "a&b"]
    for key in keys:
        s3.put_object(Bucket=bucket, Key=key, Body=b"x")
    s3.delete_object(Bucket=bucket, Key="a")
    with expect_error("NoSuchKey"):
        read_object(s3, bucket, "a")
    with expect_error("BucketNotEmpty"):
        s3.delete_bucket(Bucket=bucket)
    response = s3.delete_objects(Bucket=bucket, Delete={"Objects": [{"Key": key} for key in keys]})
    assert [entry["Key"] for entry in response["Deleted"]] == keys
    s3.delete_bucket(Bucket=bucket)
    with expect_error("NoSuchBucket"):
        s3.put_object(Bucket=bucket, Key="a", Body=b"x")


@pytest.mark.parametrize("operation", ["list_objects", "list_objects_v2"])
def test_listings_page_and_encode_keys(s3: Any, bucket: str, operation: str) -> None:
    keys = ["5%", "x y", "x+y", "é\x01"]
    prefixes = ["a b/", "a+b/", "日本/"]
    for key in keys + [prefix + name for prefix in prefixes for name in ("1", "2")]:
        s3.put_object(Bucket=bucket, Key=key)
    for max_keys in (1, 2, 1000):
        paginator = s3.get_paginator(operation)
        pages = list(paginator.paginate(Bucket=bucket, Delimiter="/", MaxKeys=max_keys))
        assert [x["Key"] for page in pages for x in page.get("Contents", [])] == keys
        assert [x["Prefix"] for page in pages for x in page.get("CommonPrefixes", [])] == prefixes
        assert all(page["EncodingType"] == "url" for page in pages)
    empty_page = getattr(s3, operation)(Bucket=bucket, Delimiter="/", MaxKeys=0)
    assert not empty_page["IsTruncated"] and "Contents" not in empty_page


def test_multipart_upload(s3: Any, bucket: str) -> None:
    bodies = [random.Random(size).randbytes(size) for size in (MIN_PART_SIZE, MIN_PART_SIZE + 1, 7)]
    upload, parts = upload_parts(s3, bucket, bodies, ChecksumAlgorithm="SHA256")
    assert [part["Size"] for part in s3.list_parts(**upload)["Parts"]] == list(map(len, bodies))
    assert s3.list_multipart_uploads(Bucket=bucket)["Uploads"][0]["UploadId"] == upload["UploadId"]
    response = s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts})
    md5 = hashlib.md5(b"".join(hashlib.md5(body).digest() for body in bodies))
    sha256 = hashlib.sha256(b"".join(hashlib.sha256(body).digest() for body in bodies))
    assert response["ETag"] == f'"{md5.hexdigest()}-3"'
    assert response["ChecksumSHA256"] == base64.b64encode(sha256.digest()).decode() + "-3"
    assert read_object(s3, bucket, "key") == b"".join(bodies)
    assert read_object(s3, bucket, "key", PartNumber=2) == bodies[1]
    repeated = s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts})
    assert repeated["ETag"] == response["ETag"]


def test_invalid_completion_keeps_the_upload(s3: Any, bucket: str) -> None:
    upload, parts = upload_parts(s3, bucket, [b"first", b"second"])
    for code, listed in [
        ("EntityTooSmall", parts),
        ("InvalidPartOrder", parts[::-1]),
        ("InvalidPart", [{"PartNumber": 1, "ETag": parts[1]["ETag"]}]),
    ]:
        with expect_error(code):
            s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": listed})
    s3.abort_multipart_upload(**upload)
    with expect_error("NoSuchUpload"):
        s3.upload_part(**upload, PartNumber=3, Body=b"late")


def test_copy_keeps_or_replaces_metadata(s3: Any, bucket: str) -> None:
    body = random.Random(2).randbytes(BLOCK_SIZE + 3)
    source = {"Bucket": bucket, "Key": "a +?b"}
    s3.put_object(**source, Body=body, Metadata={"color": "red"}, ContentType="text/x")
    s3.copy_object(Bucket=bucket, Key="copy", CopySource=source)
    s3.copy_object(**source, CopySource=source, MetadataDirective="REPLACE", Metadata={"a": "b"})
    assert s3.head_object(**source)["Metadata"] == {"a": "b"}
    assert read_object(s3, bucket, source["Key"]) == body
    s3.delete_object(**source)
    copy = s3.get_object(Bucket=bucket, Key="copy")
    assert (copy["Metadata"], copy["ContentType"]) == ({"color": "red"}, "text/x")
    assert copy["Body"].read() == body


def test_conditional_requests(s3: Any, bucket: str) -> None:
    etag = s3.put_object(Bucket=bucket, Key="key", Body=b"first")["ETag"]
    assert read_object(s3, bucket, "key", IfMatch=etag) == b"first"
    with expect_error("304"):
        read_object(s3, bucket, "key", IfNoneMatch=etag)
    with expect_error("PreconditionFailed"):
        read_object(s3, bucket, "key", IfMatch='"other"')
    url = s3.generate_presigned_url("put_object", {"Bucket": bucket, "Key": "key"})
    assert fetch_url(url, "PUT", data=b"second", headers={"If-None-Match": "*"})[0] == 412
    assert fetch_url(url, "PUT", data=b"third", headers={"If-Match": etag})[0] == 200
    assert fetch_url(url, "PUT", data=b"fourth", headers={"If-Match": etag})[0] == 412
    assert read_object(s3, bucket, "key") == b"third"


def test_wrong_checksum_keeps_the_old_object(s3: Any, bucket: str) -> None:
    crc32 = base64.b64encode(zlib.crc32(b"old").to_bytes(4, "big")).decode()
    md5 = base64.b64encode(hashlib.md5(b"old").digest()).decode()
    s3.put_object(Bucket=bucket, Key="key", Body=b"old", ChecksumCRC32=crc32)
    for checksum in ({"ChecksumCRC32": crc32}, {"ContentMD5": md5}):
        with expect_error("BadDigest"):
            s3.put_object(Bucket=bucket, Key="key", Body=b"new", **checksum)
    response = s3.get_object(Bucket=bucket, Key="key", ChecksumMode="ENABLED")
    assert (response["ChecksumCRC32"], response["Body"].read()) == (crc32, b"old")


@pytest.mark.parametrize("signature_version", ["s3v4", "s3"])
def test_presigned_urls(cluster: Cluster, bucket: str, signature_version: str) -> None:
    s3 = cluster.create_s3_client(signature_version=signature_version)
    target = {"Bucket": bucket, "Key": "a b+c"}
    s3.put_object(**target, Body=b"secret")
    url = s3.generate_presigned_url("get_object", target)
    assert fetch_url(url) == (200, b"secret")
    assert fetch_url(url, "DELETE")[0] == 403
    assert fetch_url(url.partition("?")[0])[0] == 403
    expiring_url = s3.generate_presigned_url("get_object", target, ExpiresIn=1)
    wait_until(lambda: b"has expired" in fetch_url(expiring_url)[1], "the URL expires")
    other_url = s3.generate_presigned_url("put_object", {"Bucket": bucket, "Key": "other"})
    assert fetch_url(other_url, "PUT", headers={"x-amz-copy-source": f"{bucket}/a"})[0] == 403


def test_unsupported_requests_change_nothing(s3: Any, bucket: str) -> None:
    target = {"Bucket": bucket, "Key": "key"}
    s3.put_object(**target, Body=b"original")
    for operation, arguments in [
        (s3.put_object_tagging, {"Tagging": {"TagSet": []}}),
        (s3.delete_object_tagging, {}),
        (s3.put_object_acl, {"ACL": "authenticated-read"}),
        (s3.put_object, {"ACL": "public-read-write"}),
        (s3.put_object, {"ServerSideEncryption": "AES256"}),
        (s3.delete_object, {"VersionId": "1"}),
    ]:
        with expect_error("NotImplemented"):
            operation(**target, **arguments)
    url = s3.generate_presigned_url("put_object", target)
    assert fetch_url(url, "PUT", data=b"x", headers={"Content-Range": "bytes 1-1/8"})[0] == 501
    assert read_object(s3, bucket, "key") == b"original"


def test_conditions_are_never_ignored(cluster: Cluster, s3: Any, bucket: str) -> None:
    s3.put_object(Bucket=bucket, Key="key", Body=b"original")
    document = b"<Delete><Object><Key>key</Key>%s</Object></Delete>"
    for target, headers, body, expected_text in [
        (f"/{bucket}/key?uploads", {"If-None-Match": "*"}, b"", b"NotImplemented"),
        (f"/{bucket}?delete", {"If-Match": '"other"'}, document % b"", b"NotImplemented"),
        (f"/{bucket}?delete", {}, document % b"<ETag></ETag>", b"PreconditionFailed"),
    ]:
        assert expected_text in send_raw_request(cluster, "POST", target, headers, body)
    assert read_object(s3, bucket, "key") == b"original"


def test_part_number_selects_as_on_aws(s3: Any, bucket: str) -> None:
    s3.put_object(Bucket=bucket, Key="key", Body=b"one part")
    response = s3.get_object(Bucket=bucket, Key="key", PartNumber=1)
    assert response["ResponseMetadata"]["HTTPStatusCode"] == 206
    assert (response["ContentRange"], response["Body"].read()) == ("bytes 0-7/8", b"one part")
    with expect_error("InvalidPartNumber"):
        read_object(s3, bucket, "key", PartNumber=2)


def test_range_has_the_checksum_only_if_it_covers_the_object(s3: Any, bucket: str) -> None:
    target = {"Bucket": bucket, "Key": "key"}
    s3.put_object(**target, Body=b"abc", ChecksumAlgorithm="CRC32")
    assert "ChecksumCRC32" in s3.head_object(**target, ChecksumMode="ENABLED", Range="bytes=0-9")
    part = s3.head_object(**target, ChecksumMode="ENABLED", Range="bytes=0-1")
    assert "ChecksumCRC32" not in part


def test_not_modified_response_has_the_cache_headers(
    cluster: Cluster, s3: Any, bucket: str
) -> None:
    etag = s3.put_object(Bucket=bucket, Key="key", CacheControl="max-age=60")["ETag"]
    response = send_raw_request(cluster, "GET", f"/{bucket}/key", {"If-None-Match": etag})
    assert response.startswith(b"HTTP/1.1 304")
    assert b"Cache-Control: max-age=60" in response


def test_upload_keeps_its_checksum_settings(cluster: Cluster, s3: Any, bucket: str) -> None:
    upload, parts = upload_parts(s3, bucket, [b"part"], ChecksumAlgorithm="CRC32")
    assert s3.list_parts(**upload)["ChecksumAlgorithm"] == "CRC32"
    assert s3.list_multipart_uploads(Bucket=bucket)["Uploads"][0]["ChecksumAlgorithm"] == "CRC32"
    target = f"/{bucket}/key?uploadId={upload['UploadId']}"
    listing = send_raw_request(cluster, "GET", f"{target}&max-parts=&part-number-marker=", {})
    assert b"<PartNumber>1<" in listing

    part = f"<Part><PartNumber>1</PartNumber><ETag>{parts[0]['ETag']}</ETag></Part>"
    body = f"<CompleteMultipartUpload>{part}</CompleteMultipartUpload>".encode()
    for checksum_type, expected_text in [("FULL_OBJECT", b"InvalidRequest"), ("COMPOSITE", b"-1")]:
        headers = {"x-amz-checksum-type": checksum_type}
        assert expected_text in send_raw_request(cluster, "POST", target, headers, body)
    headers = {"x-amz-checksum-algorithm": "CRC64NVME", "x-amz-checksum-type": "COMPOSITE"}
    assert b"InvalidRequest" in send_raw_request(cluster, "POST", f"/{bucket}/a?uploads", headers)


def test_part_copy_refuses_a_range_past_the_end(s3: Any, bucket: str) -> None:
    s3.put_object(Bucket=bucket, Key="source", Body=bytes(10))
    upload, _ = upload_parts(s3, bucket, [])
    for byte_range, code in [("bytes=0-10", "InvalidArgument"), ("bytes=10-11", "InvalidRequest")]:
        with expect_error(code):
            s3.upload_part_copy(
                **upload, PartNumber=1, CopySource=f"{bucket}/source", CopySourceRange=byte_range
            )


def test_copy_accepts_the_annotation_directive(cluster: Cluster, s3: Any, bucket: str) -> None:
    """The aws CLI 2.36 sends it with each small copy."""
    s3.put_object(Bucket=bucket, Key="source", Body=b"body")
    headers = {
        "x-amz-copy-source": f"{bucket}/source",
        "x-amz-object-annotation-directive": "EXCLUDE",
    }
    send_raw_request(cluster, "PUT", f"/{bucket}/copy", headers)
    assert read_object(s3, bucket, "copy") == b"body"


def test_bucket_responses(cluster: Cluster, s3: Any, bucket: str) -> None:
    headers = s3.head_bucket(Bucket=bucket)["ResponseMetadata"]["HTTPHeaders"]
    assert headers["x-amz-bucket-region"] == "us-east-1"
    assert b"<Prefix>bucket-<" in send_raw_request(cluster, "GET", "/?prefix=bucket-", {})
    assert b"InvalidArgument" in send_raw_request(cluster, "GET", "/?max-buckets=0", {})
    s3.create_bucket(Bucket="regional", CreateBucketConfiguration={"LocationConstraint": "EU"})
    body = b"<CreateBucketConfiguration><Tags><Tag/></Tags></CreateBucketConfiguration>"
    assert b"NotImplemented" in send_raw_request(cluster, "PUT", "/tagged", {}, body)


def test_query_checksum_is_verified_unless_it_is_that_of_an_empty_body(
    cluster: Cluster, s3: Any, bucket: str
) -> None:
    def put_object(checksummed_body: bytes) -> bytes:
        checksum = base64.b64encode(zlib.crc32(checksummed_body).to_bytes(4, "big"))
        query = {"x-amz-checksum-crc32": checksum, "x-amz-sdk-checksum-algorithm": "CRC32"}
        target = f"/{bucket}/key?{urllib.parse.urlencode(query)}"
        return send_raw_request(cluster, "PUT", target, {}, b"body")

    assert b"BadDigest" in put_object(b"other")
    assert put_object(b"").startswith(b"HTTP/1.1 200")
    assert read_object(s3, bucket, "key") == b"body"


def test_idle_upload_expires(create_cluster) -> None:
    cluster = create_cluster(rack_count=3, nodes_per_rack=1)
    s3 = cluster.create_s3_client()
    bucket = create_bucket(s3)
    s3.put_object(Bucket=bucket, Key="key", Body=b"kept")
    upload, _ = upload_parts(s3, bucket, [b"abandoned"])
    cluster.stop("gateway0")
    cluster.initialize(rack_count=3, nodes_per_rack=1, settings='[gateway]\nupload_expiry = "1s"')
    cluster.start()
    s3 = cluster.create_s3_client()

    wait_until(lambda: "Uploads" not in s3.list_multipart_uploads(Bucket=bucket), "expiry")

    with expect_error("NoSuchUpload"):
        s3.list_parts(**upload)
    assert read_object(s3, bucket, "key") == b"kept"
