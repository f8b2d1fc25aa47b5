"""Helpers for tests of anonymous reads, CORS, form uploads and usage."""

import json
from collections.abc import Mapping
from typing import Any

from support.cluster import DEFAULT_TIMEOUT_S, Cluster
from support.monitoring import get_address
from support.raw_http import Response, send_to_address

BOUNDARY = "----boundary"


def create_policy(bucket: str, key_pattern: str = "*", **overrides: Any) -> str:
    statement = {
        "Effect": "Allow",
        "Principal": "*",
        "Action": "s3:GetObject",
        "Resource": f"arn:aws:s3:::{bucket}/{key_pattern}",
    }
    return json.dumps({"Version": "2012-10-17", "Statement": [statement | overrides]})


def format_request(
    method: str, target: str, headers: Mapping[str, str] | None = None, body: bytes = b""
) -> bytes:
    fields = {"Host": "gateway", "Content-Length": str(len(body)), **(headers or {})}
    text = "".join(f"{name}: {value}\r\n" for name, value in fields.items())
    return f"{method} {target} HTTP/1.1\r\n{text}\r\n".encode() + body


def send_unsigned(
    cluster: Cluster,
    target: str,
    method: str = "GET",
    headers: Mapping[str, str] | None = None,
    body: bytes = b"",
    gateway: str = "gateway0",
) -> Response:
    request = format_request(method, target, headers, body)
    return send_to_address(get_address(cluster, gateway), request, DEFAULT_TIMEOUT_S)


def encode_form(fields: Mapping[str, str], contents: bytes) -> bytes:
    """Returns a form with `fields`, the file, and a submit button after it."""
    parts = [(f'name="{name}"', value.encode()) for name, value in fields.items()]
    parts += [('name="file"; filename="C:\\photos\\cat 1.png"', contents), ('name="go"', b"Upload")]
    header = f"--{BOUNDARY}\r\nContent-Disposition: form-data; ".encode()
    body = b"".join(b"%s%s\r\n\r\n%s\r\n" % (header, name.encode(), data) for name, data in parts)
    return body + f"--{BOUNDARY}--\r\n".encode()


def post_form(
    cluster: Cluster, bucket: str, body: bytes, headers: Mapping[str, str] | None = None
) -> Response:
    fields = {"Content-Type": f"multipart/form-data; boundary={BOUNDARY}", **(headers or {})}
    return send_unsigned(cluster, f"/{bucket}", "POST", fields, body)


def get_usage(cluster: Cluster, bucket: str) -> dict[str, Any]:
    """Returns the entry of `bucket` in `stripeline usage`, with the field `complete`."""
    usage = cluster.run_json("usage", "--bucket", bucket)
    return dict(usage["buckets"][0], complete=usage["complete"])


def read_access_log(cluster: Cluster, gateway: str = "gateway0") -> list[dict[str, Any]]:
    """For a cluster with `access_log_directory = "access"`. Leaves out an unfinished line."""
    text = (cluster.directory / "access" / f"{gateway}.access.log").read_text()
    return [json.loads(line) for line in text.split("\n")[:-1]]
