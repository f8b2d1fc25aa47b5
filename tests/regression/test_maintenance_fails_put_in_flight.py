"""A PUT succeeds although all holders of one of its blocks enter maintenance."""

import random
from collections.abc import Callable

from support.archival import BUCKET, list_copy_files
from support.cluster import Cluster, wait_until
from support.raw_s3 import RawS3Client
from support.s3 import MIB
from support.streaming_put import StreamingPut


def test_block_is_rewritten(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(rack_count=4, nodes_per_rack=2, pack_objects=False)
    client = RawS3Client(cluster)
    body = random.randbytes(3 * MIB)
    put = StreamingPut(client, f"/{BUCKET}/video", body)
    put.send_bytes(len(body) - 1000)
    wait_until(lambda: len(list_copy_files(cluster)) == 3, "the copies exist")
    holders = [path.relative_to(cluster.directory).parts[0] for path in list_copy_files(cluster)]

    cluster.run("maintenance", "start", *holders, "--for", "1h")

    assert put.finish_request().status_code == 200
    assert client.send_checked("GET", f"/{BUCKET}/video").body == body
