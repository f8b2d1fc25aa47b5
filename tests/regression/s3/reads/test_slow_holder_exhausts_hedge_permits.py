"""Pending requests to one slow holder do not stop the decodes that route around it."""

import os
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import pytest

from stripeline_lab.linux import run_command
from support.archival import BUCKET, run_job
from support.namespace_cluster import NamespaceCluster
from support.raw_s3 import RawS3Client
from support.s3 import MIB
from support.storage import list_blocks, wait_until_settled

CLIENT_COUNT = 64
LOAD_DURATION_S = 10
# A decode takes a few seconds at most. The slow holder needs 4 s for each response in its queue.
GET_TIMEOUT_S = 30


@pytest.mark.parametrize("is_holder_slow", [True, False], ids=["slow", "control"])
def test_reads_decode_around_slow_holder(
    start_namespace_cluster: Callable[..., NamespaceCluster], is_holder_slow: bool
) -> None:
    # The slice cache would serve the only object that is read.
    cluster = start_namespace_cluster(
        rack_count=5, nodes_per_rack=3, pack_objects=False, settings='cache_memory = "1KiB"'
    )
    client = RawS3Client(cluster)
    body = os.urandom(MIB)
    for index in range(10):
        client.send_checked("PUT", f"/{BUCKET}/{index}", body)
    assert run_job(cluster)["archived_bytes"] > 0
    wait_until_settled(cluster)
    (block,) = (block for block in list_blocks(cluster) if block.get("key") == "0")
    client.send_checked("GET", f"/{BUCKET}/0")
    if is_holder_slow:
        with cluster.enter_machine(block["copies"][0]["node"]):
            run_command("tc qdisc add dev eth0 root tbf rate 2mbit burst 16k latency 50ms".split())

    def is_object_readable() -> bool:
        return client.send_request("GET", f"/{BUCKET}/0", timeout_s=GET_TIMEOUT_S).body == body

    deadline = time.monotonic() + LOAD_DURATION_S

    def count_failed_reads(_: int) -> int:
        failure_count = 0
        while time.monotonic() < deadline:
            failure_count += not is_object_readable()
        return failure_count

    with ThreadPoolExecutor(CLIENT_COUNT) as pool:
        failure_count = sum(pool.map(count_failed_reads, range(CLIENT_COUNT)))
    assert (failure_count, is_object_readable()) == (0, True)
