"""A PUT in progress survives faults that leave its bytes intact."""

import os
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from support.archival import BUCKET
from support.cluster import Cluster, wait_until
from support.disks import has_min_size
from support.objects import verify_objects
from support.raw_s3 import RawS3Client
from support.s3 import KIB, MIB
from support.storage import list_piece_files
from support.streaming_put import StreamingPut

BLOCK_COUNT = 3500
SILENCE_TIMEOUT_S = 3
COMMIT_PAUSE_S = 7


def test_put_survives_rewrite_of_most_blocks(
    memory_disks: dict[str, list[Path]], start_cluster: Callable[..., Cluster]
) -> None:
    """The first and the rewritten copies together exceed the 16,384 that a write may list."""
    memory_directory = memory_disks["r0n0"][0].parent
    cluster = start_cluster(
        rack_count=4,
        settings='[cluster]\nmax_block_size = "4KiB"\n[gateway]\ntransfer_timeout = "600s"',
        node_disks=memory_disks | {"r3n0": [memory_directory / "r3n0"]},
    )
    body = os.urandom((BLOCK_COUNT + 1) * 4 * KIB)
    put = StreamingPut(RawS3Client(cluster), f"/{BUCKET}/video", body)
    put.send_bytes(len(body))
    wait_until(
        lambda: len(list(memory_directory.glob("*/pieces/*/*"))) >= 3 * BLOCK_COUNT,
        "the replicas of the finished blocks",
    )
    cluster.stop("r0n0")
    time.sleep(SILENCE_TIMEOUT_S + 1)
    response = put.finish_request()
    assert response.status_code == 200, response.get_element("Message")
    verify_objects(cluster.create_s3_client(), BUCKET, {"video": body})


def test_commit_waits_for_paused_holders(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(rack_count=6)
    body = os.urandom(MIB + 100)
    put = StreamingPut(RawS3Client(cluster), f"/{BUCKET}/video", body)
    put.send_bytes(len(body))

    def list_holders() -> set[str]:
        paths = list_piece_files(cluster)
        return {path.parents[2].name for path in paths if has_min_size(path, MIB)}

    wait_until(lambda: len(list_holders()) >= 3, "the first block's replicas")
    time.sleep(1)  # For the nodes' responses to reach the gateway.
    holders = sorted(list_holders())[:3]
    cluster.pause(*holders)
    time.sleep(SILENCE_TIMEOUT_S + 1)
    with ThreadPoolExecutor(1) as pool:
        response = pool.submit(put.finish_request)
        time.sleep(COMMIT_PAUSE_S)
        cluster.resume(*holders)
    assert response.result().status_code == 200, response.result().get_element("Message")
    verify_objects(cluster.create_s3_client(), BUCKET, {"video": body})


def test_unfinished_block_moves_off_lost_holders(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(rack_count=7, pack_objects=False)
    body = os.urandom(3 * MIB)
    put = StreamingPut(RawS3Client(cluster), f"/{BUCKET}/video", body)
    put.send_bytes(MIB + 1)
    with put.send_in_background():
        wait_until(lambda: len(list_piece_files(cluster)) >= 3, "the first slice's replicas")
        time.sleep(1)  # For the nodes' responses to reach the gateway.
        first_path, *other_paths = wait_until(
            lambda: paths if len(paths := list_piece_files(cluster)) == 3 else None,
            "the removal of any abandoned replicas",
        )
        cluster.stop(first_path.parents[2].name)
        wait_until(lambda: not any(map(Path.exists, other_paths)), "the rewrite of the prefix")
        cluster.stop(*(path.parents[2].name for path in other_paths))
    response = put.finish_request()
    assert response.status_code == 200, response.get_element("Message")
    verify_objects(cluster.create_s3_client(), BUCKET, {"video": body})
