"""Helpers for tests of the S3 interface."""

import contextlib
import socket
import urllib.parse
import uuid
from collections.abc import Iterable, Iterator
from typing import Any

import botocore.auth
import botocore.awsrequest
import botocore.credentials
import botocore.exceptions
import pytest

from support.cluster import DEFAULT_TIMEOUT_S, Cluster

KIB = 1024
MIB = 1024 * KIB
METRICS_PORT_OFFSET = 3


def create_bucket(s3: Any) -> str:
    name = f"bucket-{uuid.uuid4().hex}"
    s3.create_bucket(Bucket=name)
    return name


def read_object(s3: Any, bucket: str, key: str, **arguments: Any) -> bytes:
    return bytes(s3.get_object(Bucket=bucket, Key=key, **arguments)["Body"].read())


@contextlib.contextmanager
def expect_error(code: str) -> Iterator[None]:
    """Asserts that the body raises the S3 error `code`."""
    with pytest.raises(botocore.exceptions.ClientError) as raised:
        yield
    assert raised.value.response["Error"]["Code"] == code


def connect_to_gateway(cluster: Cluster, port_offset: int = 0) -> socket.socket:
    port = urllib.parse.urlsplit(cluster.get_summary()["endpoint"]).port
    assert port is not None
    return socket.create_connection((cluster.host, port + port_offset), DEFAULT_TIMEOUT_S)


def get_gateway_metric(cluster: Cluster, name: str) -> float:
    """Returns the value of the unlabelled metric stripeline_gateway_<name>."""
    with connect_to_gateway(cluster, METRICS_PORT_OFFSET) as connection:
        connection.sendall(b"GET /metrics HTTP/1.0\r\n\r\n")
        lines = connection.makefile().read().splitlines()
    prefix = f"stripeline_gateway_{name} "
    return next(float(line.removeprefix(prefix)) for line in lines if line.startswith(prefix))


class RawRequest:
    """A request signed by botocore, whose body the test sends itself."""

    def __init__(
        self,
        cluster: Cluster,
        method: str,
        target: str,
        headers: dict[str, str],
        payload_hash: str = "UNSIGNED-PAYLOAD",
    ) -> None:
        summary = cluster.get_summary()
        credentials = botocore.credentials.Credentials(summary["access_key"], summary["secret_key"])
        self._signer = botocore.auth.SigV4Auth(credentials, "s3", "us-east-1")
        headers = headers | {
            "Host": urllib.parse.urlsplit(summary["endpoint"]).netloc,
            "X-Amz-Content-SHA256": payload_hash,
        }
        self._request = botocore.awsrequest.AWSRequest(
            method, summary["endpoint"] + target, headers
        )
        self._signer.add_auth(self._request)
        self._signature: str = self._request.headers["Authorization"].rpartition("=")[2]
        fields = "".join(f"{name}: {value}\r\n" for name, value in self._request.headers.items())
        self.header = f"{method} {target} HTTP/1.1\r\n{fields}\r\n".encode()

    def sign_next(self, kind: str, content: str) -> str:
        """Returns the next signature of an aws-chunked body; `kind` is PAYLOAD or TRAILER."""
        lines = [
            f"AWS4-HMAC-SHA256-{kind}",
            self._request.context["timestamp"],
            self._signer.credential_scope(self._request),
            self._signature,
            content,
        ]
        self._signature = self._signer.signature("\n".join(lines), self._request)
        return self._signature


def send_raw_request(
    cluster: Cluster, method: str, target: str, headers: dict[str, str], body: bytes = b""
) -> bytes:
    """Sends a request that Debian's botocore cannot express, and returns the whole response."""
    headers = headers | {"Content-Length": str(len(body)), "Connection": "close"}
    with connect_to_gateway(cluster) as connection:
        connection.sendall(RawRequest(cluster, method, target, headers).header + body)
        return connection.makefile("rb").read()


def delete_objects(s3: Any, bucket: str, keys: Iterable[str]) -> None:
    entries = [{"Key": key} for key in keys]
    for start in range(0, len(entries), 1000):
        response = s3.delete_objects(Bucket=bucket, Delete={"Objects": entries[start:][:1000]})
        assert "Errors" not in response, response
