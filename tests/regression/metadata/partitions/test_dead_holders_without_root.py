"""A long PUT loses all holders of an early block while the root group is down."""

import contextlib
import os
import time

from support.cluster import Cluster, list_group_voters, wait_until
from support.meta_groups import generate_keys
from support.raw_s3 import RawS3Client
from support.s3 import MIB, create_bucket
from support.storage import list_piece_files
from support.streaming_put import StreamingPut

GROUP_COUNT = 2
# Exceeds the gateway's write-behind, so the first blocks are complete once the last has begun.
BLOCK_COUNT = 14
# Exceeds the 3 s of silence after which docs/s3.md no longer counts a holder.
SILENCE_S = 4


def list_holders(cluster: Cluster, body: bytes, block_index: int) -> set[str]:
    marker = body[block_index * MIB :][:32]
    holders = set()
    for path in list_piece_files(cluster):
        with contextlib.suppress(FileNotFoundError):
            if marker in path.read_bytes():
                holders.add(path.relative_to(cluster.directory).parts[0])
    return holders


def test_the_write_is_refused(create_cluster) -> None:
    cluster = create_cluster(
        nodes_per_rack=4,
        meta_group_count=GROUP_COUNT,
        pack_objects=False,
        settings=f"[cluster]\nmax_block_size = {MIB}",
    )
    bucket = create_bucket(cluster.create_s3_client())
    key = next(generate_keys(bucket, "video", 1, GROUP_COUNT))
    body = os.urandom(BLOCK_COUNT * MIB + 1)
    put = StreamingPut(RawS3Client(cluster), f"/{bucket}/{key}", body)
    put.send_bytes(len(body))
    wait_until(lambda: len(list_holders(cluster, body, BLOCK_COUNT - 1)) >= 3, "the last block")
    # The gateway itself notices the loss of all holders of the block that it is still writing.
    last_holders = list_holders(cluster, body, BLOCK_COUNT - 1)
    candidates = (list_holders(cluster, body, index) for index in range(3))
    holders = next(nodes for nodes in candidates if len(nodes) >= 3 and not last_holders <= nodes)

    cluster.stop(*list_group_voters(0))
    cluster.stop(*holders)
    time.sleep(SILENCE_S)
    assert put.finish_request().status_code == 503
