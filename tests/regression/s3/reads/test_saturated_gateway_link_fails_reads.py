"""Downloads that exceed the rate of the gateway's own link share it, and none fails."""

import os
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import pytest

from stripeline_lab.linux import run_command
from support.archival import BUCKET, run_job
from support.cluster import Cluster
from support.raw_s3 import RawS3Client
from support.s3 import MIB

OBJECT_COUNT = 10


@pytest.mark.parametrize(
    "link_rate, client_count, object_bytes, is_archived",
    [
        pytest.param("200mbit", 64, 5 * MIB, False, id="replicated"),
        pytest.param("200mbit", 64, 5 * MIB, True, id="archived"),
        # There is no read-ahead, and each slice takes longer than the timeout of a request.
        pytest.param("16mbit", 20, MIB, False, id="slow_link"),
    ],
)
def test_downloads_share_the_link(
    start_namespace_cluster: Callable[..., Cluster],
    link_rate: str,
    client_count: int,
    object_bytes: int,
    is_archived: bool,
) -> None:
    # With a cache, the downloads of one object would share their reads.
    cluster = start_namespace_cluster(rack_count=5, nodes_per_rack=3, settings="cache_memory = 0")
    client = RawS3Client(cluster)
    bodies = [os.urandom(object_bytes) for _ in range(OBJECT_COUNT)]
    for index, body in enumerate(bodies):
        client.send_checked("PUT", f"/{BUCKET}/{index}", body)
    if is_archived:
        assert run_job(cluster)["archived_bytes"] > 0
    qdisc = f"root tbf rate {link_rate} burst 256k latency 50ms".split()
    run_command(["tc", "qdisc", "add", "dev", "gateway0", *qdisc])

    def download_object(client_index: int) -> tuple[int, bool]:
        index = client_index % OBJECT_COUNT
        response = client.send_request("GET", f"/{BUCKET}/{index}")
        return response.status_code, response.body == bodies[index]

    with ThreadPoolExecutor(client_count) as pool:
        assert list(pool.map(download_object, range(client_count))) == [(200, True)] * client_count
