"""A copy of a key onto itself does not undo a concurrent PUT or DELETE of that key."""

import os
import random
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.archival import BUCKET
from support.cluster import Cluster
from support.raw_s3 import RawS3Client
from support.s3 import KIB

ROUND_COUNT = 200


@pytest.mark.parametrize("method", ["PUT", "DELETE"])
def test_self_copy_keeps_concurrent_write(
    create_cluster: Callable[..., Cluster], method: str
) -> None:
    cluster = create_cluster(start=False, rack_count=3, nodes_per_rack=1)
    second_gateway = f'[[gateways]]\nname = "gateway1"\nhost = "{cluster.host}"\nport = 6000'
    cluster.initialize(rack_count=3, nodes_per_rack=1, settings=second_gateway)
    cluster.start()
    writer, copier = RawS3Client(cluster), RawS3Client(cluster, gateway="gateway1")
    writer.send_checked("PUT", f"/{BUCKET}/")
    with ThreadPoolExecutor(1) as pool:
        for index in range(ROUND_COUNT):
            target = f"/{BUCKET}/object-{index}"
            writer.send_checked("PUT", target, os.urandom(200 * KIB))
            headers = {"x-amz-copy-source": target, "x-amz-storage-class": "STANDARD_IA"}
            copy = pool.submit(copier.send_request, "PUT", target, headers=headers)
            time.sleep(random.uniform(0, 0.003))
            writer.send_checked(method, target, b"new" if method == "PUT" else b"")
            copy.result()
            response = writer.send_request("GET", target)
            assert response.status_code == (200 if method == "PUT" else 404)
            assert method == "DELETE" or response.body == b"new"
