"""Forwards one loopback port to another, as a wrong DNS record or NAT rule does."""

import contextlib
import select
import socket
import socketserver
import threading
from collections.abc import Iterator


@contextlib.contextmanager
def forward_port(host: str, port: int, destination_port: int) -> Iterator[list[object]]:
    """Yields the list of the client addresses that have connected."""
    clients: list[object] = []

    class Handler(socketserver.BaseRequestHandler):
        def handle(self) -> None:
            clients.append(self.client_address)
            with contextlib.suppress(OSError):
                with socket.create_connection((host, destination_port)) as destination:
                    peers = {self.request: destination, destination: self.request}
                    while True:
                        source = select.select(list(peers), [], [])[0][0]
                        if not (data := source.recv(65536)):
                            return
                        peers[source].sendall(data)

    class Server(socketserver.ThreadingTCPServer):
        allow_reuse_address = daemon_threads = True

    with Server((host, port), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield clients
        finally:
            server.shutdown()
