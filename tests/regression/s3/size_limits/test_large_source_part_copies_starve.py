"""Concurrent packed writes that touch large object records are not appended many times."""

import os
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from support.archival import BUCKET
from support.cluster import Cluster
from support.monitoring import find_metric
from support.protobuf_wire import Message
from support.raw_rpc import call_meta
from support.raw_s3 import RawS3Client
from support.s3 import KIB

WRITE_COUNT = 64
BODY = os.urandom(3000)
RECEIVED_BYTES = r'\w*transferred_bytes_total\{class="customer",direction="in"\}'
SETTINGS = "[gateway]\nthreads = 1"


def put_large_record(cluster: Cluster, key: str) -> None:
    """Stores BODY under a record as long as that of an object with 23,000 blocks."""
    RawS3Client(cluster).send_checked("PUT", f"/{BUCKET}/{key}", BODY)
    update: Message = {1: BUCKET, 2: key, 3: {1: [{1: "padding", 2: bytes(520 * KIB)}]}}
    code, response = call_meta(cluster, "gateway0", "UpdateObjectRequest", update)
    assert code == 0, response


def measure_appends_per_write(cluster: Cluster, send_write: Callable[[int], object]) -> float:
    initial_bytes = find_metric(cluster, "r0n0", RECEIVED_BYTES)
    with ThreadPoolExecutor(WRITE_COUNT) as pool:
        list(pool.map(send_write, range(WRITE_COUNT)))
    appended_bytes = find_metric(cluster, "r0n0", RECEIVED_BYTES) - initial_bytes
    return appended_bytes / (WRITE_COUNT * len(BODY))


def test_part_copies_share_commits(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(settings=SETTINGS)
    client = RawS3Client(cluster)
    put_large_record(cluster, "source")
    upload_id = client.send_checked("POST", f"/{BUCKET}/copy?uploads").get_element("UploadId")

    def copy_part(index: int) -> None:
        target = f"/{BUCKET}/copy?uploadId={upload_id}&partNumber={index + 1}"
        headers = {"x-amz-copy-source": f"/{BUCKET}/source"}
        response = client.send_request("PUT", target, b"", headers)
        assert response.get_element("ETag"), response.get_element("Message")

    assert measure_appends_per_write(cluster, copy_part) < 3


def test_deferred_overwrites_are_appended_few_times(start_cluster: Callable[..., Cluster]) -> None:
    """`meta` commits one overwrite of a large record in each group, and defers the others."""
    cluster = start_cluster(settings=SETTINGS)
    for index in range(WRITE_COUNT):
        put_large_record(cluster, str(index))
    client = RawS3Client(cluster)
    append_count = measure_appends_per_write(
        cluster, lambda index: client.send_checked("PUT", f"/{BUCKET}/{index}", BODY)
    )
    # Once with all, once among the deferred writes, and once alone; the rest is a margin.
    assert append_count < 5
