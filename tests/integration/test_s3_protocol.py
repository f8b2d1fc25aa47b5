"""HTTP framing, limits and slow clients, on raw connections to the gateway."""

import base64
import contextlib
import hashlib
import http.client
import random
import re
import socket
import time
import xml.etree.ElementTree
import zlib
from typing import Any

import pytest

from support.cluster import Cluster, wait_until
from support.s3 import (
    KIB,
    MIB,
    RawRequest,
    connect_to_gateway,
    create_bucket,
    expect_error,
    get_gateway_metric,
    read_object,
)

MAX_CONNECTIONS = 16
SETTINGS = f"""[gateway]
threads = 2
max_connections = {MAX_CONNECTIONS}
idle_timeout = "10s"
transfer_timeout = "3s"
min_transfer_rate = "256KiB/s"
"""
PAYLOAD = random.Random(1).randbytes(MIB + 100_001)


@pytest.fixture(scope="module")
def cluster(create_module_cluster) -> Cluster:
    return create_module_cluster(settings=SETTINGS)


def receive_response(connection: socket.socket) -> tuple[int, str]:
    response = http.client.HTTPResponse(connection)
    response.begin()
    return response.status, response.read().decode()


def send_request(cluster: Cluster, data: bytes) -> tuple[int, str]:
    with connect_to_gateway(cluster) as connection:
        connection.sendall(data)
        return receive_response(connection)


def encode_chunks(request: RawRequest | None, trailer: str) -> bytes:
    """Returns PAYLOAD in aws-chunked framing, signed if `request` is given."""
    body = b""
    chunk_size = 64 * KIB
    for offset in [*range(0, len(PAYLOAD), chunk_size), len(PAYLOAD)]:
        chunk = PAYLOAD[offset:][:chunk_size]
        line = f"{len(chunk):x}"
        if request:
            hashes = f"{hashlib.sha256().hexdigest()}\n{hashlib.sha256(chunk).hexdigest()}"
            line += f";chunk-signature={request.sign_next('PAYLOAD', hashes)}"
        body += line.encode() + b"\r\n" + (chunk + b"\r\n" if chunk else b"")
    body += f"{trailer}\r\n".encode()
    if request:
        signature = request.sign_next(
            "TRAILER", hashlib.sha256(f"{trailer}\n".encode()).hexdigest()
        )
        body += f"x-amz-trailer-signature:{signature}\r\n".encode()
    return body + b"\r\n"


def create_chunked_put(cluster: Cluster, target: str, is_signed: bool, crc32: int) -> bytes:
    headers = {
        "Content-Encoding": "aws-chunked",
        "Transfer-Encoding": "chunked",
        "X-Amz-Decoded-Content-Length": str(len(PAYLOAD)),
        "X-Amz-Trailer": "x-amz-checksum-crc32",
    }
    kind = "AWS4-HMAC-SHA256" if is_signed else "UNSIGNED"
    request = RawRequest(cluster, "PUT", target, headers, f"STREAMING-{kind}-PAYLOAD-TRAILER")
    trailer = "x-amz-checksum-crc32:" + base64.b64encode(crc32.to_bytes(4, "big")).decode()
    body = encode_chunks(request if is_signed else None, trailer)
    return request.header + f"{len(body):x}\r\n".encode() + body + b"\r\n0\r\n\r\n"


@pytest.mark.parametrize("is_signed", [False, True])
def test_aws_chunked_framing_is_not_stored(
    cluster: Cluster, s3: Any, bucket: str, is_signed: bool
) -> None:
    status, body = send_request(cluster, create_chunked_put(cluster, f"/{bucket}/k", is_signed, 0))
    assert status == 400 and "BadDigest" in body
    with expect_error("NoSuchKey"):
        read_object(s3, bucket, "k")
    request = create_chunked_put(cluster, f"/{bucket}/k", is_signed, zlib.crc32(PAYLOAD))
    assert send_request(cluster, request)[0] == 200
    response = s3.get_object(Bucket=bucket, Key="k")
    assert "ContentEncoding" not in response
    assert response["Body"].read() == PAYLOAD


@pytest.mark.parametrize("size", [0, MIB, len(PAYLOAD)])
def test_body_of_unknown_length(cluster: Cluster, s3: Any, bucket: str, size: int) -> None:
    request = RawRequest(cluster, "PUT", f"/{bucket}/k", {"Transfer-Encoding": "chunked"})
    chunk = f"{size:x}\r\n".encode() + PAYLOAD[:size] + b"\r\n" if size else b""
    assert send_request(cluster, request.header + chunk + b"0\r\n\r\n")[0] == 200
    assert read_object(s3, bucket, "k") == PAYLOAD[:size]


def test_continue_is_sent_for_empty_and_non_empty_bodies(cluster: Cluster, bucket: str) -> None:
    interim_response = b"HTTP/1.1 100 Continue\r\n\r\n"
    with connect_to_gateway(cluster) as connection:
        for body in (b"", b"data"):
            headers = {"Expect": "100-continue", "Content-Length": str(len(body))}
            connection.sendall(RawRequest(cluster, "PUT", f"/{bucket}/k", headers).header)
            assert connection.recv(len(interim_response)) == interim_response
            connection.sendall(body)
            assert receive_response(connection)[0] == 200


@pytest.mark.parametrize(
    "pattern, replacement, code",
    [
        (rb"/k ", rb"/other ", "SignatureDoesNotMatch"),
        (rb"Signature=\w+", rb"Signature=", "SignatureDoesNotMatch"),
        (rb"Credential=", rb"Credential=X", "InvalidAccessKeyId"),
        (rb"X-Amz-Date: 2", rb"X-Amz-Date: 3", "RequestTimeTooSkewed"),
        (rb"Authorization: ", rb"Other: ", "AccessDenied"),
        (rb"Authorization: [^\r]*", rb"Authorization: ", "AccessDenied"),
        (rb"Authorization: [^\r]*", rb"Authorization: AWS key", "InvalidArgument"),
    ],
)
def test_request_without_a_valid_signature_is_refused(
    cluster: Cluster, bucket: str, pattern: bytes, replacement: bytes, code: str
) -> None:
    header = RawRequest(cluster, "PUT", f"/{bucket}/k", {"Content-Length": "0"}).header
    assert f"<Code>{code}</Code>" in send_request(cluster, re.sub(pattern, replacement, header))[1]


def test_body_must_match_its_signed_hash(cluster: Cluster, bucket: str) -> None:
    payload_hash = hashlib.sha256(b"a").hexdigest()
    request = RawRequest(cluster, "PUT", f"/{bucket}/k", {"Content-Length": "1"}, payload_hash)
    assert "XAmzContentSHA256Mismatch" in send_request(cluster, request.header + b"b")[1]


@pytest.mark.parametrize(
    "method, suffix, headers, code",
    [
        ("PUT", "/k", {"Content-Length": str(5 * 1024 * MIB + 1)}, "EntityTooLarge"),
        ("PUT", "/k", {}, "MissingContentLength"),
        ("PUT", "/" + "k" * 1025, {"Content-Length": "1"}, "KeyTooLongError"),
        ("PUT", "/k", {"Content-Length": "1", "x-amz-meta-a": "v" * 2048}, "MetadataTooLarge"),
        ("PUT", "/k?partNumber=10001&uploadId=0", {"Content-Length": "1"}, "InvalidArgument"),
        ("POST", "?delete=", {"Content-Length": str(2 * MIB + 1)}, "MaxMessageLengthExceeded"),
        ("GET", "/k", {"Padding": "p" * 16 * KIB}, "RequestHeaderSectionTooLarge"),
        ("PUT", "/k", {"Content-Length": "-1"}, "BadRequest"),
        ("PUT", "/k", {"Transfer-Encoding": "gzip"}, "BadRequest"),
    ],
    ids=lambda value: str(value)[:30],
)
def test_oversized_requests_are_refused_before_their_body(
    cluster: Cluster, bucket: str, method: str, suffix: str, headers: dict[str, str], code: str
) -> None:
    request = RawRequest(cluster, method, f"/{bucket}{suffix}", headers)
    assert f"<Code>{code}</Code>" in send_request(cluster, request.header)[1]


def test_silent_connections_do_not_lock_clients_out(cluster: Cluster, bucket: str) -> None:
    with contextlib.ExitStack() as stack:
        for _ in range(4 * MAX_CONNECTIONS):
            stack.enter_context(connect_to_gateway(cluster)).sendall(b"GET / HT")
        cluster.create_s3_client().put_object(Bucket=bucket, Key="k", Body=b"served")
        assert get_gateway_metric(cluster, "connections") <= MAX_CONNECTIONS


def test_trickling_upload_is_ended_and_stores_nothing(
    cluster: Cluster, s3: Any, bucket: str
) -> None:
    request = RawRequest(cluster, "PUT", f"/{bucket}/k", {"Content-Length": str(2 * MIB)})
    with connect_to_gateway(cluster) as connection, pytest.raises(ConnectionError):
        connection.sendall(request.header + PAYLOAD)
        for _ in range(1000):
            connection.sendall(b"x")
            time.sleep(0.1)
    with expect_error("NoSuchKey"):
        read_object(s3, bucket, "k")


def test_client_that_stops_reading_is_disconnected(cluster: Cluster, s3: Any, bucket: str) -> None:
    """The delay follows min_transfer_rate; transfer_allowance_test.cc has the default's."""
    s3.put_object(Bucket=bucket, Key="k", Body=bytes(64 * MIB))
    with connect_to_gateway(cluster) as connection:
        connection.sendall(RawRequest(cluster, "GET", f"/{bucket}/k", {}).header)
        connection.recv(1, socket.MSG_PEEK)
        wait_until(lambda: get_gateway_metric(cluster, "connections") == 0, "all time out")
        assert get_gateway_metric(cluster, "read_bytes_total") < 32 * MIB
        with pytest.raises(http.client.IncompleteRead):
            receive_response(connection)


def test_steady_slow_download_is_not_cut_off(cluster: Cluster, s3: Any, bucket: str) -> None:
    """At 384 KiB/s, the socket buffers accept nothing for longer than transfer_timeout."""
    body = random.Random(2).randbytes(9 * MIB)
    s3.put_object(Bucket=bucket, Key="k", Body=body)
    with connect_to_gateway(cluster) as connection:
        connection.sendall(RawRequest(cluster, "GET", f"/{bucket}/k", {}).header)
        response = http.client.HTTPResponse(connection)
        response.begin()
        received, start = b"", time.monotonic()
        while len(received) < 3 * MIB:
            time.sleep(max(0.0, start + len(received) / (384 * KIB) - time.monotonic()))
            received += response.read(16 * KIB)
        assert received + response.read() == body


def test_reads_ignore_what_a_cdn_adds(cluster: Cluster, s3: Any, bucket: str) -> None:
    s3.put_object(Bucket=bucket, Key="k", Body=b"photo")
    headers = {"X-Amz-Cf-Id": "request-1", "Via": "1.1 cdn"}
    request = RawRequest(cluster, "GET", f"/{bucket}/k?width=200", headers)
    assert send_request(cluster, request.header) == (200, "photo")
    request = RawRequest(cluster, "GET", f"/{bucket}/k?retention=", {})
    assert send_request(cluster, request.header)[0] == 501


def count_alive_nodes(cluster: Cluster) -> int:
    return sum(node["state"] == "up" for node in cluster.run_json("status")["nodes"])


@pytest.mark.parametrize("is_bucket_deleted", [False, True])
def test_slow_copy_keeps_its_connection_alive(
    cluster: Cluster, s3: Any, bucket: str, is_bucket_deleted: bool
) -> None:
    s3.put_object(Bucket=bucket, Key="source", Body=b"photo")
    destination = create_bucket(s3)
    headers = {"x-amz-copy-source": f"{bucket}/source", "Content-Length": "0"}
    nodes = [node["name"] for node in cluster.list_processes("node")]
    with connect_to_gateway(cluster) as connection:
        cluster.pause(*nodes)
        try:
            connection.sendall(RawRequest(cluster, "PUT", f"/{destination}/k", headers).header)
            response = http.client.HTTPResponse(connection)
            response.begin()
            # The copy then resumes before `meta` has a heartbeat from the nodes that it needs.
            wait_until(lambda: count_alive_nodes(cluster) == 0, "every node counts as down")
            if is_bucket_deleted:
                s3.delete_bucket(Bucket=destination)
        finally:
            cluster.resume(*nodes)
        assert response.status == 200
        document = xml.etree.ElementTree.fromstring(response.read())
    if is_bucket_deleted:
        assert document.findtext("Code") == "NoSuchBucket"
    else:
        assert document.tag.endswith("CopyObjectResult"), document.findtext("Message")
        assert read_object(s3, destination, "k") == b"photo"


def test_request_whose_client_has_left_is_not_run(cluster: Cluster, s3: Any, bucket: str) -> None:
    s3.put_object(Bucket=bucket, Key="k", Body=bytes(MIB))
    read_bytes = get_gateway_metric(cluster, "read_bytes_total")
    cluster.pause("gateway0")
    try:
        for _ in range(MAX_CONNECTIONS // 4):
            with connect_to_gateway(cluster) as connection:
                connection.sendall(RawRequest(cluster, "GET", f"/{bucket}/k", {}).header)
    finally:
        cluster.resume("gateway0")

    assert len(read_object(cluster.create_s3_client(), bucket, "k")) == MIB
    assert get_gateway_metric(cluster, "read_bytes_total") == read_bytes + MIB
