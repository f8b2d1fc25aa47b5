"""A gateway keeps serving when the reader of its stderr stalls, and waits for a slow one."""

import contextlib
import os
import select
import socket
import subprocess
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.archival import BUCKET
from support.cluster import STRIPELINE, Cluster
from support.monitoring import wait_until_healthy
from support.raw_s3 import RawS3Client


def restart_gateway(
    cluster: Cluster, log_descriptor: int, cleanup: contextlib.ExitStack
) -> subprocess.Popen[bytes]:
    cluster.stop("gateway0")
    command = [str(STRIPELINE), "gateway", "--config", str(cluster.config_path), "--name=gateway0"]
    gateway = cleanup.enter_context(subprocess.Popen(command, stderr=log_descriptor))
    cleanup.callback(gateway.kill)
    wait_until_healthy(cluster, "gateway0")
    return gateway


def open_socket_pair() -> tuple[int, int]:
    reader, writer = socket.socketpair()
    return reader.detach(), writer.detach()


@pytest.mark.parametrize("open_log", [open_socket_pair, os.openpty])
def test_gateway_serves_with_blocked_stderr(
    start_cluster: Callable[..., Cluster],
    cleanup: contextlib.ExitStack,
    open_log: Callable[[], tuple[int, int]],
) -> None:
    cluster = start_cluster()
    client = RawS3Client(cluster)
    client.send_checked("PUT", f"/{BUCKET}/photo", b"pixels")
    log_reader, log_writer = open_log()
    cleanup.callback(os.close, log_reader)
    cleanup.callback(os.close, log_writer)
    restart_gateway(cluster, log_writer, cleanup)

    def get_status_code(method: str, key: object) -> int:
        return client.send_request(method, f"/{BUCKET}/{key}", timeout_s=15).status_code

    with ThreadPoolExecutor(32) as pool:
        for _ in range(80):  # Each DELETE is logged.
            assert set(pool.map(get_status_code, 32 * ["DELETE"], range(32))) == {204}
        assert set(pool.map(get_status_code, 32 * ["GET"], 32 * ["photo"])) == {200}


def test_acknowledged_deletes_reach_a_slow_reader_before_a_stop(
    start_cluster: Callable[..., Cluster], cleanup: contextlib.ExitStack
) -> None:
    cluster = start_cluster()
    log_reader, log_writer = os.pipe()
    gateway = restart_gateway(cluster, log_writer, cleanup)
    os.close(log_writer)

    def read_log_slowly() -> bytes:
        log = b""
        while chunk := os.read(log_reader, 4096):
            log += chunk
            time.sleep(0.01)
        os.close(log_reader)
        return log

    keys = [f"photo-{index:04}" for index in range(1000)]
    with ThreadPoolExecutor(1) as pool:
        log = pool.submit(read_log_slowly)
        try:
            cluster.create_s3_client().delete_objects(
                Bucket=BUCKET, Delete={"Objects": [{"Key": key} for key in keys]}
            )
        finally:
            gateway.terminate()
    assert [key for key in keys if key.encode() not in log.result()] == []


def test_gateway_serves_beside_a_slow_reader(
    start_cluster: Callable[..., Cluster], cleanup: contextlib.ExitStack
) -> None:
    cluster = start_cluster()
    log_reader, log_writer = os.pipe()
    cleanup.callback(os.close, log_reader)
    cleanup.callback(os.close, log_writer)
    restart_gateway(cluster, log_writer, cleanup)
    objects = [{"Key": f"{index:0200}"} for index in range(1000)]
    s3 = cluster.create_s3_client()
    log = b""
    with ThreadPoolExecutor(1) as pool:
        deletion = pool.submit(s3.delete_objects, Bucket=BUCKET, Delete={"Objects": objects})
        while not deletion.done():
            if select.select([log_reader], [], [], 0)[0]:
                log += os.read(log_reader, 4096)
            time.sleep(0.2)
    assert len(deletion.result()["Deleted"]) == len(objects)
    assert log.count(b"\n") < len(objects)
