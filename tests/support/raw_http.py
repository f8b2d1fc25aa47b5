"""Exchanges HTTP messages over a socket, at a small fraction of the CPU time of http.client."""

import contextlib
import socket
from typing import BinaryIO, NamedTuple

NO_RESPONSE = 0


class Response(NamedTuple):
    """If the connection failed, `status_code` is NO_RESPONSE and `body` names the error."""

    status_code: int
    body: bytes
    headers: dict[str, str]

    def get_element(self, tag: str) -> str:
        """Returns the text of the first XML element `tag`, or an empty string."""
        return self.body.decode().partition(f"<{tag}>")[2].partition(f"</{tag}>")[0]


def _read_exactly(stream: BinaryIO, byte_count: int) -> bytes:
    if len(contents := stream.read(byte_count)) < byte_count:
        raise EOFError(f"the connection ended after {len(contents)} of {byte_count} bytes")
    return contents


def _read_line(stream: BinaryIO) -> str:
    if not (line := stream.readline()):
        raise EOFError("the connection ended before the end of the response")
    return line.decode("latin-1").strip()


def _parse_response(stream: BinaryIO, method: str) -> Response:
    status_code = int(_read_line(stream).split()[1])
    headers = {}
    while line := _read_line(stream):
        name, _, value = line.partition(":")
        headers[name.lower()] = value.strip()
    chunks = []
    if method != "HEAD" and "transfer-encoding" in headers:
        while chunk_bytes := int(_read_line(stream), 16):
            chunks.append(_read_exactly(stream, chunk_bytes + 2)[:-2])
        _read_line(stream)
    elif method != "HEAD":
        chunks.append(_read_exactly(stream, int(headers.get("content-length", 0))))
    return Response(status_code, b"".join(chunks), headers)


def read_response(connection: socket.socket, method: str = "GET") -> Response:
    """Reads the response to the only outstanding request of `connection`."""
    try:
        with connection.makefile("rb") as stream:
            return _parse_response(stream, method)
    except (OSError, EOFError) as error:
        return Response(NO_RESPONSE, repr(error).encode(), {})


def send_and_receive(connection: socket.socket, request: bytes) -> Response:
    """Sends a request or its remainder. The server may answer before it has read all of it."""
    with contextlib.suppress(OSError):
        connection.sendall(request)
    return read_response(connection, "HEAD" if request.startswith(b"HEAD ") else "GET")


def send_to_address(address: tuple[str, int], request: bytes, timeout_s: float) -> Response:
    """Sends `request` on a new connection."""
    try:
        with socket.create_connection(address, timeout_s) as connection:
            return send_and_receive(connection, request)
    except OSError as error:
        return Response(NO_RESPONSE, repr(error).encode(), {})


def encode_chunked(payload: bytes, trailer: str = "") -> bytes:
    """Returns a chunked body of one chunk, and of the field `trailer` if that is not empty."""
    fields = f"{trailer}\r\n" if trailer else ""
    return b"%x\r\n%s\r\n0\r\n%s\r\n" % (len(payload), payload, fields.encode())
