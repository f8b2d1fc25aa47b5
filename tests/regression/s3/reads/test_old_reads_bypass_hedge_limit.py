"""Reads that wait over 15 s for a saturated gateway link must not all start to decode."""

import os
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import pytest

from stripeline_lab.linux import run_command
from support.archival import BUCKET, run_job
from support.cluster import Cluster
from support.raw_s3 import RawS3Client
from support.s3 import MIB
from support.storage import wait_until_settled

OBJECT_COUNT = 20
CLIENT_COUNT = 128
GET_TIMEOUT_S = 50  # The link needs 22 s for 128 responses.


@pytest.mark.xfail(strict=False, reason="a read that is 15 s old needs no hedge permit")
def test_downloads_share_the_link(start_namespace_cluster: Callable[..., Cluster]) -> None:
    # The slice cache would serve the few objects that are read.
    cluster = start_namespace_cluster(
        rack_count=5, nodes_per_rack=3, pack_objects=False, settings='cache_memory = "1KiB"'
    )
    client = RawS3Client(cluster)
    body = os.urandom(MIB)
    for index in range(OBJECT_COUNT):
        client.send_checked("PUT", f"/{BUCKET}/{index}", body)
    assert run_job(cluster)["archived_bytes"] > 0
    wait_until_settled(cluster)
    run_command("tc qdisc add dev gateway0 root tbf rate 50mbit burst 256k latency 50ms".split())

    def download_object(client_index: int) -> tuple[int, bool]:
        target = f"/{BUCKET}/{client_index % OBJECT_COUNT}"
        response = client.send_request("GET", target, timeout_s=GET_TIMEOUT_S)
        return response.status_code, response.body == body

    with ThreadPoolExecutor(CLIENT_COUNT) as pool:
        results = Counter(pool.map(download_object, range(CLIENT_COUNT)))
    assert results == {(200, True): CLIENT_COUNT}
