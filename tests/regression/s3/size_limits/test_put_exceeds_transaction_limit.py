"""A PUT of 3,000 blocks with a key of 1,000 bytes, both within the limits, is stored."""

import os
from collections.abc import Callable
from pathlib import Path

from support.archival import BUCKET
from support.cluster import Cluster
from support.objects import verify_objects
from support.raw_s3 import RawS3Client
from support.s3 import KIB


def test_put_with_many_blocks_and_long_key_is_stored(
    memory_disks: dict[str, list[Path]], start_cluster: Callable[..., Cluster]
) -> None:
    cluster = start_cluster(settings='[cluster]\nmax_block_size = "4KiB"', node_disks=memory_disks)
    key, body = "k" * 1000, os.urandom(3000 * 4 * KIB)
    response = RawS3Client(cluster).send_request("PUT", f"/{BUCKET}/{key}", body)
    assert response.status_code == 200, response.get_element("Message")
    verify_objects(cluster.create_s3_client(), BUCKET, {key: body})
