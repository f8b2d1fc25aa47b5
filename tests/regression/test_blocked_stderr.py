"""A gateway keeps serving when the reader of its stderr, a socket as under systemd, stalls."""

import contextlib
import socket
import subprocess
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from support.archival import BUCKET
from support.cluster import STRIPELINE, Cluster
from support.monitoring import wait_until_healthy
from support.raw_s3 import RawS3Client


def test_gateway_serves_with_blocked_stderr(
    start_cluster: Callable[..., Cluster], cleanup: contextlib.ExitStack
) -> None:
    cluster = start_cluster()
    client = RawS3Client(cluster)
    client.send_checked("PUT", f"/{BUCKET}/photo", b"pixels")
    cluster.stop("gateway0")
    _, log_writer = map(cleanup.enter_context, socket.socketpair())
    command = [str(STRIPELINE), "gateway", "--config", str(cluster.config_path), "--name=gateway0"]
    gateway = cleanup.enter_context(subprocess.Popen(command, stderr=log_writer.fileno()))
    cleanup.callback(gateway.kill)
    wait_until_healthy(cluster, "gateway0")

    def get_status_code(method: str, key: object) -> int:
        return client.send_request(method, f"/{BUCKET}/{key}", timeout_s=15).status_code

    with ThreadPoolExecutor(32) as pool:
        for _ in range(80):  # Each DELETE is logged.
            assert set(pool.map(get_status_code, 32 * ["DELETE"], range(32))) == {204}
        assert set(pool.map(get_status_code, 32 * ["GET"], 32 * ["photo"])) == {200}
