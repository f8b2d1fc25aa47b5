"""A write evaluates everything that its request states, or changes nothing."""

import base64
import contextlib
import hashlib
import time
import urllib.parse
import zlib
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import pytest
from botocore.auth import S3SigV4QueryAuth
from botocore.awsrequest import AWSRequest
from botocore.credentials import Credentials

from support.cluster import Cluster
from support.s3 import (
    KIB,
    METRICS_PORT_OFFSET,
    MIB,
    RawRequest,
    connect_to_gateway,
    get_gateway_metric,
    read_object,
    send_raw_request,
)

CRC_HEADER = "x-amz-checksum-crc32"
WRONG_CRC = "AAAAAQ=="
WRONG_MD5 = base64.b64encode(hashlib.md5(b"other").digest()).decode()


@pytest.fixture(scope="module")
def cluster(create_module_cluster) -> Cluster:
    return create_module_cluster(rack_count=3, nodes_per_rack=1)


def get_status_code(response: bytes) -> int:
    return int(response.split()[1])


@pytest.mark.parametrize(
    "headers, status_code",
    [
        ({"x-amz-copy-source-if-unmodified-since": "Sunday, 06-Nov-94 08:49:37 GMT"}, 412),
        ({"x-amz-copy-source-if-unmodified-since": "Sun Nov  6 08:49:37 1994"}, 412),
        ({"x-amz-copy-source-if-modified-since": "Sun, 06 Nov 1994 08:49:37 UTC"}, 200),
        ({"x-amz-copy-source-if-modified-since": "Fri, 01 Jan 2100 00:00:00 GMT"}, 412),
        ({"x-amz-copy-source-if-unmodified-since": "yesterday"}, 501),
        ({"x-amz-checksum-type": "COMPOSITE"}, 400),
        ({"x-amz-mp-object-size": "1"}, 501),
        ({"Content-MD5": WRONG_MD5}, 400),
        ({"If-Match": '"*"'}, 412),
        ({"If-Match": f'"other", "{hashlib.md5(b"old").hexdigest()}"'}, 200),
    ],
)
def test_copy_evaluates_or_refuses_each_header(
    cluster: Cluster, s3: Any, bucket: str, headers: dict[str, str], status_code: int
) -> None:
    s3.put_object(Bucket=bucket, Key="source", Body=b"new")
    s3.put_object(Bucket=bucket, Key="key", Body=b"old")
    headers = headers | {"x-amz-copy-source": f"{bucket}/source"}
    response = send_raw_request(cluster, "PUT", f"/{bucket}/key", headers)
    assert get_status_code(response) == status_code
    assert read_object(s3, bucket, "key") == (b"new" if status_code == 200 else b"old")


def test_query_parameter_does_not_hide_a_header(cluster: Cluster, bucket: str) -> None:
    target = f"/{bucket}/key?{CRC_HEADER}=AAAAAA%3D%3D"
    assert get_status_code(send_raw_request(cluster, "PUT", target, {})) == 200
    assert get_status_code(send_raw_request(cluster, "PUT", target, {CRC_HEADER: WRONG_CRC})) == 400


def test_payload_hash_in_the_query_is_verified(cluster: Cluster, bucket: str) -> None:
    summary = cluster.get_summary()
    query = f"X-Amz-Content-Sha256={hashlib.sha256(b'a').hexdigest()}"
    request = AWSRequest("PUT", f"{summary['endpoint']}/{bucket}/key?{query}")
    credentials = Credentials(summary["access_key"], summary["secret_key"])
    S3SigV4QueryAuth(credentials, "s3", "us-east-1").add_auth(request)
    url = urllib.parse.urlsplit(request.url)
    header = f"PUT {url.path}?{url.query} HTTP/1.1\r\nHost: {url.netloc}\r\nContent-Length: 1"
    for body, status_code in [("a", 200), ("b", 400)]:
        with connect_to_gateway(cluster) as connection:
            connection.sendall(f"{header}\r\n\r\n{body}".encode())
            assert get_status_code(connection.makefile("rb").readline()) == status_code


def test_checksum_of_an_http_trailer_is_stored(cluster: Cluster, s3: Any, bucket: str) -> None:
    checksum = base64.b64encode(zlib.crc32(b"abc").to_bytes(4, "big")).decode()
    headers = {"Transfer-Encoding": "chunked", "Trailer": CRC_HEADER}
    body = f"3\r\nabc\r\n0\r\n{CRC_HEADER}: {checksum}\r\nx-note: a\r\n\r\n".encode()
    with connect_to_gateway(cluster) as connection:
        connection.sendall(RawRequest(cluster, "PUT", f"/{bucket}/key", headers).header + body)
        assert get_status_code(connection.makefile("rb").readline()) == 200
    stored = s3.head_object(Bucket=bucket, Key="key", ChecksumMode="ENABLED")
    assert stored["ChecksumCRC32"] == checksum


def test_conditional_delete_of_an_absent_key_fails(cluster: Cluster, bucket: str) -> None:
    target = f"/{bucket}/absent"
    assert b"NoSuchKey" in send_raw_request(cluster, "DELETE", target, {"If-Match": "*"})
    assert get_status_code(send_raw_request(cluster, "DELETE", target, {})) == 204


def test_repeated_completion_must_describe_the_object(
    cluster: Cluster, s3: Any, bucket: str
) -> None:
    name = {"Bucket": bucket, "Key": "key"}
    upload_id = s3.create_multipart_upload(**name)["UploadId"]
    etag = s3.upload_part(**name, UploadId=upload_id, PartNumber=1, Body=b"abc")["ETag"]
    part = f"<PartNumber>1</PartNumber><ETag>{etag}</ETag>"
    for listed_part, headers, status_code in [
        (f"{part}<ChecksumSHA512>{WRONG_CRC}</ChecksumSHA512>", {}, 501),
        (part, {"If-None-Match": "*"}, 200),
        (part, {"If-None-Match": "*", "x-amz-mp-object-size": "3"}, 200),
        (part, {"x-amz-mp-object-size": "4"}, 400),
        (part, {CRC_HEADER: WRONG_CRC}, 400),
        (part.replace(">1<", ">2<"), {}, 404),
        (part.replace(etag, "0" * 32), {}, 404),
        (f"{part}<ChecksumCRC32>{WRONG_CRC}</ChecksumCRC32>", {}, 404),
    ]:
        body = f"<CompleteMultipartUpload><Part>{listed_part}</Part></CompleteMultipartUpload>"
        target = f"/{bucket}/key?uploadId={upload_id}"
        response = send_raw_request(cluster, "POST", target, headers, body.encode())
        assert get_status_code(response) == status_code, (listed_part, headers)


def test_overlapping_completions_both_succeed(s3: Any, bucket: str) -> None:
    name = {"Bucket": bucket, "Key": "key"}
    with ThreadPoolExecutor(2) as pool:
        for _ in range(20):
            upload = name | {"UploadId": s3.create_multipart_upload(**name)["UploadId"]}
            etag = s3.upload_part(**upload, PartNumber=1, Body=b"abc")["ETag"]
            request = upload | {"MultipartUpload": {"Parts": [{"PartNumber": 1, "ETag": etag}]}}
            futures = [pool.submit(s3.complete_multipart_upload, **request) for _ in range(2)]
            assert futures[0].result()["ETag"] == futures[1].result()["ETag"]


def test_part_copy_never_commits_a_replaced_source(s3: Any, bucket: str) -> None:
    source = {"Bucket": bucket, "Key": "source"}
    name = {"Bucket": bucket, "Key": "key"}
    with ThreadPoolExecutor(1) as pool:
        for _ in range(10):
            s3.put_object(**source, Body=bytes(7 * MIB))
            upload = name | {"UploadId": s3.create_multipart_upload(**name)["UploadId"]}
            copy = pool.submit(s3.upload_part_copy, **upload, PartNumber=1, CopySource=source)
            time.sleep(0.005)
            new_etag = s3.put_object(**source, Body=b"new")["ETag"]
            was_committed = "Parts" in s3.list_parts(**upload)
            assert copy.result()["CopyPartResult"]["ETag"] == new_etag or was_committed


def test_long_trailer_ends_no_metrics_server(cluster: Cluster) -> None:
    header = b"GET /health HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n"
    with connect_to_gateway(cluster, METRICS_PORT_OFFSET) as connection:
        with contextlib.suppress(ConnectionError):
            connection.sendall(header + b"0\r\nx-note: " + b"y" * 70 * KIB + b"\r\n\r\n")
            connection.recv(1)
    assert get_gateway_metric(cluster, "connections") >= 0
    assert cluster.list_crashes() == []
