"""A PUT whose body is encoded is decoded or refused, and never stored encoded."""

import gzip

import pytest

from support.archival import BUCKET
from support.cluster import Cluster
from support.raw_http import encode_chunked
from support.raw_s3 import RawS3Client
from support.s3 import RawRequest

PAYLOAD = b"0123456789" * 1000
CHUNKS = encode_chunked(PAYLOAD)
CASES = {
    "transfer-coding": (
        {"Transfer-Encoding": "gzip, chunked"},
        encode_chunked(gzip.compress(PAYLOAD)),
    ),
    "aws-chunked": (
        {"Content-Encoding": "aws-chunked", "Content-Length": str(len(CHUNKS))},
        CHUNKS,
    ),
}


@pytest.mark.parametrize("case", CASES)
def test_encoded_body_is_decoded_or_refused(module_cluster: Cluster, case: str) -> None:
    client = RawS3Client(module_cluster)
    headers, body = CASES[case]
    target = f"/{BUCKET}/{case}"
    client.send_checked("PUT", target, b"old")
    response = client.send_bytes(RawRequest(module_cluster, "PUT", target, headers).header + body)
    expected = PAYLOAD if response.status_code == 200 else b"old"
    assert client.send_checked("GET", target).body == expected
