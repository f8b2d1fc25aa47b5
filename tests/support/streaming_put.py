"""A PUT that stays in progress while a test injects a fault."""

import contextlib

from support.background import repeat_in_background
from support.raw_http import Response, send_and_receive
from support.raw_s3 import RawS3Client


class StreamingPut:
    def __init__(self, client: RawS3Client, target: str, body: bytes) -> None:
        """Sends the header."""
        self._unsent_bytes = memoryview(body)
        self._connection = client.open_connection()
        headers = {"Content-Length": str(len(body))}
        self._connection.sendall(client.format_header("PUT", target, headers))

    def send_bytes(self, byte_count: int) -> None:
        """Never sends the last byte. If the gateway has failed the PUT, finish_request shows it."""
        byte_count = min(byte_count, len(self._unsent_bytes) - 1)
        with contextlib.suppress(ConnectionError):
            self._connection.sendall(self._unsent_bytes[:byte_count])
        self._unsent_bytes = self._unsent_bytes[byte_count:]

    def send_in_background(
        self, bytes_per_s: int = 8192
    ) -> contextlib.AbstractContextManager[None]:
        """The default rate is twice the default `min_transfer_rate`."""
        return repeat_in_background(lambda: self.send_bytes(bytes_per_s // 10), interval_s=0.1)

    def finish_request(self) -> Response:
        with self._connection:
            return send_and_receive(self._connection, bytes(self._unsent_bytes))
