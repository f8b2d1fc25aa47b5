"""A PUT survives the restart of a node that holds its first block.

The PUTs finish at intervals of 2 ms while one of six nodes starts, with its disk intact.
"""

import itertools
import os
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from support.archival import BUCKET
from support.cluster import Cluster
from support.disks import wait_until_idle
from support.monitoring import list_names
from support.raw_http import Response
from support.raw_s3 import RawS3Client
from support.s3 import MIB
from support.storage import wait_until_settled
from support.streaming_put import StreamingPut

CLIENT_COUNT = 60


def test_puts_succeed_during_node_restart(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(nodes_per_rack=2)
    client = RawS3Client(cluster)
    body = os.urandom(3 * MIB // 2)

    def finish_put(index: int, put: StreamingPut) -> Response:
        time.sleep(index * 0.002)
        return put.finish_request()

    for node in list_names(cluster, "node")[:4]:
        puts = [StreamingPut(client, f"/{BUCKET}/{index}", body) for index in range(CLIENT_COUNT)]
        for put in puts:
            put.send_bytes(len(body))
        wait_until_settled(cluster)
        wait_until_idle(cluster.directory / node)
        cluster.stop(node)
        with ThreadPoolExecutor(CLIENT_COUNT + 1) as pool:
            restart = pool.submit(cluster.start, node)
            for response in pool.map(finish_put, itertools.count(), puts):
                assert response.status_code == 200, response.get_element("Message")
        restart.result()
