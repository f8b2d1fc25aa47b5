"""One of three nodes stalls during a PUT while the root metadata group is down."""

import itertools
import os
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.archival import BUCKET
from support.cluster import Cluster, list_group_voters
from support.meta_groups import generate_keys
from support.raw_s3 import RawS3Client

GROUP_COUNT = 2
STALL_S = 1


@pytest.mark.xfail(strict=False, reason="the gateway waits for a new view of the cluster")
def test_puts_of_another_group_succeed(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(meta_group_count=GROUP_COUNT)
    client = RawS3Client(cluster)
    first_key, *keys = itertools.islice(generate_keys(BUCKET, "photo", 1, GROUP_COUNT), 3)

    def put_object(key: str) -> None:
        client.send_checked("PUT", f"/{BUCKET}/{key}", os.urandom(1000))

    put_object(first_key)
    cluster.stop(*list_group_voters(0))
    with ThreadPoolExecutor(1) as pool:
        cluster.pause("r0n0")
        results = pool.map(put_object, keys)
        time.sleep(STALL_S)
        cluster.resume("r0n0")
        list(results)
