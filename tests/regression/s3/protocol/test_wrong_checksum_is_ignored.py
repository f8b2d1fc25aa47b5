"""A PUT with a wrong checksum in a trailer or a query parameter stores nothing."""

import base64
import hashlib
import urllib.parse

import pytest

from support.archival import BUCKET
from support.cluster import Cluster
from support.raw_http import encode_chunked
from support.raw_s3 import RawS3Client
from support.s3 import RawRequest

PAYLOAD = b"0123456789" * 1000
WRONG_MD5 = urllib.parse.quote(base64.b64encode(hashlib.md5(b"other").digest()), safe="")
CHUNKS = encode_chunked(PAYLOAD, trailer="x-amz-checksum-crc32:AAAAAQ==")


def create_aws_trailer_case(chunks: bytes) -> tuple[str, dict[str, str], str, bytes]:
    headers = {
        "Content-Encoding": "aws-chunked",
        "Content-Length": str(len(chunks)),
        "x-amz-decoded-content-length": str(len(PAYLOAD)),
        "x-amz-sdk-checksum-algorithm": "CRC32",
    }
    return "", headers, "STREAMING-UNSIGNED-PAYLOAD-TRAILER", chunks


# Query, headers, payload hash and body.
CASES = {
    "undeclared-aws-trailer": create_aws_trailer_case(CHUNKS),
    "indented-aws-trailer": create_aws_trailer_case(CHUNKS.replace(b"x-amz", b" x-amz")),
    "declared-http-trailer": (
        "",
        {"Transfer-Encoding": "chunked", "Trailer": "x-amz-checksum-crc32"},
        "UNSIGNED-PAYLOAD",
        CHUNKS,
    ),
    "content-md5-parameter": (
        f"?content-md5={WRONG_MD5}",
        {"Content-Length": str(len(PAYLOAD))},
        "UNSIGNED-PAYLOAD",
        PAYLOAD,
    ),
}


@pytest.mark.parametrize("case", CASES)
def test_wrong_checksum_stores_nothing(module_cluster: Cluster, case: str) -> None:
    client = RawS3Client(module_cluster)
    query, headers, payload_hash, body = CASES[case]
    target = f"/{BUCKET}/{case}"
    client.send_checked("PUT", target, b"old")
    request = RawRequest(module_cluster, "PUT", target + query, headers, payload_hash)
    assert client.send_bytes(request.header + body).status_code != 403
    assert client.send_checked("GET", target).body == b"old"
