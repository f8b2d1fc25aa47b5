"""An S3 client that sends any header, never retries, and needs far less CPU time than boto3."""

import base64
import collections
import contextlib
import email.utils
import hmac
import socket
from collections.abc import Iterable, Mapping
from typing import Any

from support.cluster import DEFAULT_TIMEOUT_S, Cluster
from support.monitoring import get_address
from support.raw_http import NO_RESPONSE, Response, read_response, send_to_address

SIGNED_SUBRESOURCES = ("delete", "partNumber", "uploadId", "uploads")


class RawS3Client:
    """Signs with Signature Version 2; support.s3.RawRequest has Version 4. Thread-safe."""

    def __init__(
        self, cluster: Cluster, key: Mapping[str, str] | None = None, gateway: str = "gateway0"
    ) -> None:
        """`key` is the output of `stripeline key create`; the default is the initial key."""
        self._key = key or cluster.get_summary()
        self.address = get_address(cluster, gateway)

    def format_header(self, method: str, target: str, headers: Mapping[str, str]) -> bytes:
        """The path of a bucket in `target` must end with a slash."""
        fields = {name.lower(): value for name, value in headers.items()}
        fields |= {"date": email.utils.formatdate(usegmt=True), "host": "%s:%d" % self.address}
        path, _, query = target.partition("?")
        subresources = sorted(
            entry for entry in query.split("&") if entry.partition("=")[0] in SIGNED_SUBRESOURCES
        )
        lines = [
            method,
            *(fields.get(name, "") for name in ("content-md5", "content-type", "date")),
            *(f"{name}:{fields[name]}" for name in sorted(fields) if name.startswith("x-amz-")),
            f"{path}?{'&'.join(subresources)}" if subresources else path,
        ]
        digest = hmac.digest(self._key["secret_key"].encode(), "\n".join(lines).encode(), "sha1")
        signature = base64.b64encode(digest).decode()
        fields["authorization"] = f"AWS {self._key['access_key']}:{signature}"
        text = "".join(f"{name}: {value}\r\n" for name, value in fields.items())
        return f"{method} {target} HTTP/1.1\r\n{text}\r\n".encode()

    def format_request(
        self, method: str, target: str, body: bytes = b"", headers: Mapping[str, str] | None = None
    ) -> bytes:
        fields = {"Content-Length": str(len(body)), **(headers or {})}
        return self.format_header(method, target, fields) + body

    def send_bytes(self, request: bytes, timeout_s: float = DEFAULT_TIMEOUT_S) -> Response:
        return send_to_address(self.address, request, timeout_s)

    def send_request(
        self,
        method: str,
        target: str,
        body: bytes = b"",
        headers: Mapping[str, str] | None = None,
        timeout_s: float = DEFAULT_TIMEOUT_S,
    ) -> Response:
        return self.send_bytes(self.format_request(method, target, body, headers), timeout_s)

    def send_checked(
        self, method: str, target: str, body: bytes = b"", headers: Mapping[str, str] | None = None
    ) -> Response:
        """As send_request, but asserts that the request succeeds."""
        response = self.send_request(method, target, body, headers)
        assert response.status_code in (200, 204), f"{method} {target}: {response}"
        return response

    def send_requests(
        self, requests: Iterable[tuple[Any, ...]], connection_count: int = 32
    ) -> list[Response]:
        """Sends tuples of format_request's arguments concurrently; responses are in their order."""
        pending: collections.deque[tuple[socket.socket, str]] = collections.deque()
        responses = []
        with contextlib.ExitStack() as connections:
            for request in requests:
                is_reusable = False
                if len(pending) == connection_count:
                    connection, method = pending.popleft()
                    responses.append(response := read_response(connection, method))
                    is_reusable = (
                        response.status_code != NO_RESPONSE
                        and response.headers.get("connection") != "close"
                    )
                if not is_reusable:
                    connection = connections.enter_context(self.open_connection())
                with contextlib.suppress(OSError):
                    connection.sendall(self.format_request(*request))
                pending.append((connection, request[0]))
            responses += [read_response(*entry) for entry in pending]
        return responses

    def open_connection(self, receive_buffer_bytes: int | None = None) -> socket.socket:
        connection = socket.socket()
        if receive_buffer_bytes:
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, receive_buffer_bytes)
        connection.settimeout(DEFAULT_TIMEOUT_S)
        connection.connect(self.address)
        return connection
