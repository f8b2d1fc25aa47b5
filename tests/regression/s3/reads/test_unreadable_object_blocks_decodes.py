"""GETs of an object with five unavailable pieces leave decode memory to other objects."""

import itertools
import os
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from support.archival import BUCKET
from support.cluster import Cluster
from support.raw_s3 import RawS3Client
from support.s3 import MIB
from support.storage import Record, list_stripes, wait_until_settled

CLIENT_COUNT = 256
READ_COUNT = 6


def choose_lost_pieces(stripes: list[Record]) -> tuple[set[str], str, str]:
    """Returns five nodes, a key that is unreadable without them, and one that needs a decode."""
    for stripe, other_stripe in itertools.permutations(stripes, 2):
        other_nodes = {piece["node"] for piece in other_stripe["pieces"]}
        for lost_pieces in itertools.combinations(stripe["pieces"][:10], 5):
            nodes = {piece["node"] for piece in lost_pieces}
            for piece in other_stripe["pieces"][:10]:
                if piece["node"] in nodes and not nodes <= other_nodes:
                    return nodes, lost_pieces[0]["key"], piece["key"]
    raise AssertionError(f"no five nodes separate two of {stripes=}")


def test_decodable_object_is_read(start_cluster: Callable[..., Cluster]) -> None:
    # With a cache, the GETs of one object would share one read.
    settings = "[gateway]\nthreads = 8\ncache_memory = 0"
    cluster = start_cluster(rack_count=7, nodes_per_rack=3, settings=settings, pack_objects=False)
    s3 = cluster.create_s3_client()
    objects = {f"photo-{index}": os.urandom(MIB) for index in range(60)}
    for key, body in objects.items():
        s3.put_object(Bucket=BUCKET, Key=key, Body=body)
    cluster.run("archive", "run", "--older-than", "0s")
    wait_until_settled(cluster)
    stopped_nodes, unreadable_key, decodable_key = choose_lost_pieces(list_stripes(cluster))
    # Without archivers, nothing is repaired.
    cluster.stop("archiver0", "archiver1", *stopped_nodes)
    client = RawS3Client(cluster)
    is_finished = threading.Event()

    def read_unreadable_object(index: int) -> None:
        time.sleep(3 * index / CLIENT_COUNT)
        while not is_finished.is_set():
            client.send_request("GET", f"/{BUCKET}/{unreadable_key}")

    def read_decodable_object(index: int) -> bytes:
        time.sleep(4 + index)
        return s3.get_object(Bucket=BUCKET, Key=decodable_key)["Body"].read()

    with ThreadPoolExecutor(CLIENT_COUNT + READ_COUNT) as pool:
        for index in range(CLIENT_COUNT):
            pool.submit(read_unreadable_object, index)
        try:
            bodies = set(pool.map(read_decodable_object, range(READ_COUNT)))
        finally:
            is_finished.set()
    assert bodies == {objects[decodable_key]}
