"""A minimal asynchronous S3 client: path-style HTTP/1.1, SigV4, no retries."""

import asyncio
import functools
import hashlib
import hmac
import time
from typing import NamedTuple
from urllib.parse import urlsplit

REQUEST_TIMEOUT_S = 30.0
# Half of the gateway's idle timeout. A request that meets that timeout fails without a response.
_MAX_IDLE_S = 30.0
_REGION = "us-east-1"
_SIGNED_HEADERS = "host;x-amz-content-sha256;x-amz-date"
_PAYLOAD_HASH = "UNSIGNED-PAYLOAD"
_STREAM_BUFFER_BYTES = 4 << 20

_Connection = tuple[asyncio.StreamReader, asyncio.StreamWriter]


class S3Access(NamedTuple):
    endpoints: tuple[str, ...]  # "http://host:port"
    access_key: str
    secret_key: str


class Response(NamedTuple):
    status: int  # 0 if no complete response arrived; `body` is then the cause.
    body: bytes

    def describe(self) -> str:
        return f"status={self.status} body={self.body[:400].decode(errors='replace')!r}"


@functools.lru_cache(maxsize=2)
def _derive_signing_key(secret_key: str, scope: str) -> bytes:
    key = f"AWS4{secret_key}".encode()
    for part in scope.split("/"):
        key = hmac.digest(key, part.encode(), "sha256")
    return key


class S3Client:
    """Sends requests to the endpoints in turn, on as many connections as are needed at once."""

    def __init__(self, access: S3Access) -> None:
        self._access = access
        self._hosts = [urlsplit(endpoint).netloc for endpoint in access.endpoints]
        # Each with the time at which it became idle.
        self._idle_connections: dict[str, list[tuple[_Connection, float]]] = {
            host: [] for host in self._hosts
        }
        self._request_count = 0

    async def send_request(
        self, method: str, path: str, body: bytes = b"", byte_range: range | None = None
    ) -> Response:
        """Sends one request for `path`, a "bucket" or "bucket/name" that needs no escaping."""
        self._request_count += 1
        host = self._hosts[self._request_count % len(self._hosts)]
        headers = self._sign_request(method, path, host) + f"Content-Length: {len(body)}\r\n"
        if byte_range:
            headers += f"Range: bytes={byte_range.start}-{byte_range.stop - 1}\r\n"
        request = f"{method} /{path} HTTP/1.1\r\n{headers}\r\n".encode() + body
        try:
            async with asyncio.timeout(REQUEST_TIMEOUT_S):
                return await self._exchange_messages(host, request)
        except (OSError, EOFError, ValueError) as error:
            return Response(0, f"host={host} {type(error).__name__}: {error}".encode())

    def close(self) -> None:
        for connections in self._idle_connections.values():
            while connections:
                (_, writer), _ = connections.pop()
                writer.close()

    def _sign_request(self, method: str, path: str, host: str) -> str:
        timestamp = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime())
        scope = f"{timestamp[:8]}/{_REGION}/s3/aws4_request"
        headers = f"host:{host}\nx-amz-content-sha256:{_PAYLOAD_HASH}\nx-amz-date:{timestamp}\n"
        canonical_request = f"{method}\n/{path}\n\n{headers}\n{_SIGNED_HEADERS}\n{_PAYLOAD_HASH}"
        request_hash = hashlib.sha256(canonical_request.encode()).hexdigest()
        signature = hmac.digest(
            _derive_signing_key(self._access.secret_key, scope),
            f"AWS4-HMAC-SHA256\n{timestamp}\n{scope}\n{request_hash}".encode(),
            "sha256",
        ).hex()
        return headers.replace("\n", "\r\n") + (
            f"Authorization: AWS4-HMAC-SHA256 Credential={self._access.access_key}/{scope}, "
            f"SignedHeaders={_SIGNED_HEADERS}, Signature={signature}\r\n"
        )

    async def _acquire_connection(self, host: str) -> _Connection:
        idle_connections = self._idle_connections[host]
        while idle_connections:
            (reader, writer), idle_since_s = idle_connections.pop()
            is_recent = time.monotonic() - idle_since_s < _MAX_IDLE_S
            if is_recent and not reader.at_eof() and not writer.is_closing():
                return reader, writer
            writer.close()
        address, _, port = host.rpartition(":")
        return await asyncio.open_connection(address, int(port), limit=_STREAM_BUFFER_BYTES)

    async def _exchange_messages(self, host: str, request: bytes) -> Response:
        reader, writer = await self._acquire_connection(host)
        is_reusable = False
        try:
            writer.write(request)
            status_line, *lines = (await reader.readuntil(b"\r\n\r\n")).lower().split(b"\r\n")
            headers = {
                name: text.strip() for name, _, text in (line.partition(b":") for line in lines)
            }
            body = await reader.readexactly(int(headers.get(b"content-length", 0)))
            is_reusable = headers.get(b"connection") != b"close"
            return Response(int(status_line[9:12]), body)
        finally:
            if is_reusable:
                self._idle_connections[host].append(((reader, writer), time.monotonic()))
            else:
                writer.transport.abort()
