"""A PUT succeeds although all holders of one of its blocks enter maintenance."""

import random
import time
from collections.abc import Callable

import pytest

from support.archival import BUCKET, list_copy_files
from support.cluster import Cluster, wait_until
from support.raw_s3 import RawS3Client
from support.s3 import MIB
from support.streaming_put import StreamingPut


@pytest.mark.parametrize("are_holders_stopped", [False, True])
def test_block_is_rewritten(
    start_cluster: Callable[..., Cluster], are_holders_stopped: bool
) -> None:
    cluster = start_cluster(rack_count=4, nodes_per_rack=2, pack_objects=False)
    client = RawS3Client(cluster)
    body = random.randbytes(3 * MIB)
    put = StreamingPut(client, f"/{BUCKET}/video", body)
    put.send_bytes(len(body) - 1000)
    old_paths = wait_until(
        lambda: paths if len(paths := list_copy_files(cluster)) == 3 else None, "the copies exist"
    )
    holders = [path.relative_to(cluster.directory).parts[0] for path in old_paths]

    cluster.run("maintenance", "start", *holders, "--for", "1h")
    if are_holders_stopped:

        def count_moved_bytes() -> int:
            try:
                return sum(path.stat().st_size for path in list_copy_files(cluster) - old_paths)
            except FileNotFoundError:
                return 0

        wait_until(lambda: count_moved_bytes() >= 3 * MIB, "the block is rewritten", 60)
        time.sleep(3)  # Its last appends.
        cluster.stop(*holders)

    assert put.finish_request().status_code == 200
    assert client.send_checked("GET", f"/{BUCKET}/video").body == body
