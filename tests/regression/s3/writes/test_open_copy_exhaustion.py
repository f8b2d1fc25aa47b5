"""Nodes accept new blocks after one small PUT to each of many buckets.

Each bucket has an open packed block. 17,000 exceed a node's limit of open copies, and 1,200 exceed
a limit of 1,024 file descriptors.
"""

import resource
from collections.abc import Callable
from pathlib import Path

import pytest

from support.archival import BUCKET
from support.cluster import Cluster
from support.raw_s3 import RawS3Client
from support.s3 import MIB


@pytest.mark.parametrize("bucket_count, descriptor_limit", [(17_000, None), (1200, 1024)])
def test_puts_to_many_buckets_succeed(
    memory_disks: dict[str, list[Path]],
    start_cluster: Callable[..., Cluster],
    bucket_count: int,
    descriptor_limit: int | None,
) -> None:
    cluster = start_cluster(node_disks=memory_disks)
    for node in cluster.list_processes("node"):
        if descriptor_limit:
            resource.prlimit(
                node["pid"], resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit)
            )
    client = RawS3Client(cluster)
    client.send_checked("PUT", f"/{BUCKET}/old", bytes(MIB))
    buckets = [f"/user{index}/" for index in range(bucket_count)]
    creations = client.send_requests([("PUT", bucket) for bucket in buckets], 128)
    assert {response.status_code for response in creations} == {200}
    for start in range(0, bucket_count, 200):
        puts = [("PUT", f"{bucket}object", bytes(100)) for bucket in buckets[start : start + 200]]
        for response in client.send_requests(puts, 64):
            assert response.status_code == 200, response.get_element("Message")
    client.send_checked("PUT", f"/{BUCKET}/new", bytes(MIB))
    client.send_checked("GET", f"/{BUCKET}/old")
