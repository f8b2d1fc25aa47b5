"""GETs of an object with five unavailable pieces leave decode memory to other objects."""

import os
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from support.archival import BUCKET
from support.cluster import Cluster
from support.raw_s3 import RawS3Client
from support.s3 import MIB
from support.storage import list_blocks, list_stripes, wait_until_settled

CLIENT_COUNT = 256
READ_COUNT = 6


def test_decodable_object_is_read(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(
        rack_count=7, nodes_per_rack=3, settings="[gateway]\nthreads = 8", pack_objects=False
    )
    s3 = cluster.create_s3_client()
    objects = {f"photo-{index}": os.urandom(MIB) for index in range(60)}
    for key, body in objects.items():
        s3.put_object(Bucket=BUCKET, Key=key, Body=body)
    cluster.run("archive", "run", "--older-than", "0s")
    wait_until_settled(cluster)
    holders = {
        stripe["id"]: [piece["node"] for piece in stripe["pieces"]]
        for stripe in list_stripes(cluster)
    }
    stopped_nodes = set(next(iter(holders.values()))[:5])
    missing_counts = {
        block["key"]: len(stopped_nodes & set(holders[block["stripe"]]))
        for block in list_blocks(cluster)
        if block.get("key") and block["stripe"] and block["copies"][0]["node"] in stopped_nodes
    }
    decodable_key, *_, unreadable_key = sorted(missing_counts, key=missing_counts.__getitem__)
    assert missing_counts[decodable_key] <= 4
    # Without archivers, nothing is repaired.
    cluster.stop("archiver0", "archiver1", *stopped_nodes)
    client = RawS3Client(cluster)
    is_finished = threading.Event()

    def read_unreadable_object(index: int) -> None:
        time.sleep(3 * index / CLIENT_COUNT)
        while not is_finished.is_set():
            client.send_request("GET", f"/{BUCKET}/{unreadable_key}")

    def read_decodable_object(index: int) -> bytes:
        time.sleep(4 + index)  # Too few requests for the cache.
        return s3.get_object(Bucket=BUCKET, Key=decodable_key)["Body"].read()

    with ThreadPoolExecutor(CLIENT_COUNT + READ_COUNT) as pool:
        for index in range(CLIENT_COUNT):
            pool.submit(read_unreadable_object, index)
        try:
            bodies = set(pool.map(read_decodable_object, range(READ_COUNT)))
        finally:
            is_finished.set()
    assert bodies == {objects[decodable_key]}
