"""A small PUT does not fail because it shares a batch with a very large commit.

The large PUT has 3,000 blocks, a packed remainder and a key of 1,000 bytes. A short pause of the
nodes puts all in one batch.
"""

import os
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from support.archival import BUCKET
from support.cluster import Cluster, wait_until
from support.disks import list_disk_files, wait_until_idle
from support.raw_s3 import RawS3Client
from support.s3 import KIB
from support.streaming_put import StreamingPut

SETTINGS = '[cluster]\nmax_block_size = "4KiB"\n[gateway]\nthreads = 1\ntransfer_timeout = "4m"'
BLOCK_COUNT = 3000


def test_small_puts_succeed_beside_large_put(
    memory_disks: dict[str, list[Path]], start_cluster: Callable[..., Cluster]
) -> None:
    cluster = start_cluster(settings=SETTINGS, node_disks=memory_disks)
    client = RawS3Client(cluster)
    body = os.urandom(BLOCK_COUNT * 4 * KIB + 100)
    large_put = StreamingPut(client, f"/{BUCKET}/{'k' * 1000}", body)
    large_put.send_bytes(len(body))
    (path,) = memory_disks["r0n0"]
    wait_until(lambda: len(list_disk_files(path)) >= BLOCK_COUNT, "the large PUT's blocks")
    wait_until_idle(path)
    small_puts = [StreamingPut(client, f"/{BUCKET}/{index}", bytes(100)) for index in range(8)]

    with ThreadPoolExecutor(len(small_puts) + 1) as pool:
        cluster.pause(*memory_disks)
        futures = []
        for put in (*small_puts, large_put):
            futures.append(pool.submit(put.finish_request))
            time.sleep(0.03)
        cluster.resume(*memory_disks)
    for future in futures[:-1]:
        assert future.result().status_code == 200, future.result().get_element("Message")
