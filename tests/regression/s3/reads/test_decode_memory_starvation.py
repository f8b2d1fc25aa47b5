"""On a saturated gateway, GETs of an archived object do not fail for lack of decode memory."""

import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.archival import BUCKET, upload_blocks
from support.cluster import Cluster
from support.raw_s3 import RawS3Client
from support.s3 import MIB
from support.storage import stop_four_data_nodes, wait_until_settled

CLIENT_COUNT = 400
SETTINGS = '[gateway]\nthreads = 1\nbuffer_memory = "128MiB"\ncache_memory = "1KiB"'


@pytest.mark.parametrize("has_down_nodes", [False, True])
def test_concurrent_reads_succeed(
    start_cluster: Callable[..., Cluster], has_down_nodes: bool
) -> None:
    cluster = start_cluster(rack_count=5, nodes_per_rack=3, settings=SETTINGS, pack_objects=False)
    objects = list(upload_blocks(cluster, [MIB] * 10).items())
    cluster.run("archive", "run", "--older-than", "0s")
    wait_until_settled(cluster)
    if has_down_nodes:
        stop_four_data_nodes(cluster)
    client = RawS3Client(cluster)
    deadline = time.monotonic() + 20

    def read_repeatedly(index: int) -> None:
        key, body = objects[index % len(objects) if has_down_nodes else 0]
        while time.monotonic() < deadline:
            response = client.send_request("GET", f"/{BUCKET}/{key}")
            assert response.status_code == 200, response.body
            assert response.body == body

    with ThreadPoolExecutor(CLIENT_COUNT) as pool:
        list(pool.map(read_repeatedly, range(CLIENT_COUNT)))
