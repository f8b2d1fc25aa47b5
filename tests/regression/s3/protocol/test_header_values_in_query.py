"""Query parameters that replace headers are validated like those headers."""

import base64
import hashlib
import urllib.parse

import pytest

from support.archival import BUCKET
from support.cluster import Cluster
from support.raw_http import Response
from support.raw_s3 import RawS3Client
from support.s3 import RawRequest

KEY_PATH = f"/{BUCKET}/key"


def send_with_parameter(cluster: Cluster, method: str, name: str, value: str) -> Response:
    target = f"{KEY_PATH}?{name}={urllib.parse.quote(value, safe='')}"
    request = RawRequest(cluster, method, target, {"Content-Length": "0"})
    return RawS3Client(cluster).send_bytes(request.header)


@pytest.mark.parametrize("value", ["Canon\0", "a\x1bb", "a\nb", "a\x7f"])
def test_control_character_in_metadata_is_refused(module_cluster: Cluster, value: str) -> None:
    assert send_with_parameter(module_cluster, "PUT", "x-amz-meta-a", "a\tb").status_code == 200
    response = send_with_parameter(module_cluster, "PUT", "x-amz-meta-a", value)
    assert (response.status_code, response.get_element("Code")) == (400, "InvalidArgument")
    headers = RawS3Client(module_cluster).send_checked("GET", KEY_PATH).headers
    assert headers["x-amz-meta-a"] == "a\tb"


def test_response_header_has_no_control_character(module_cluster: Cluster) -> None:
    RawS3Client(module_cluster).send_checked("PUT", KEY_PATH, b"contents")
    response = send_with_parameter(module_cluster, "GET", "response-content-type", "a\0b\r\nc")
    assert response.headers["content-type"] == "a b  c"


@pytest.mark.parametrize("contents, status_code", [(b"", 200), (b"other", 400)])
def test_content_md5_is_verified(
    module_cluster: Cluster, contents: bytes, status_code: int
) -> None:
    digest = base64.b64encode(hashlib.md5(contents).digest()).decode()
    response = send_with_parameter(module_cluster, "PUT", "Content-MD5", digest)
    assert response.status_code == status_code
