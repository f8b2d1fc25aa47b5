"""A voter whose RocksDB MANIFEST lost its last byte stops or catches up, and no GET is stale."""

from collections.abc import Callable

from support.archival import BUCKET
from support.cluster import Cluster
from support.metalog_cluster import VOTERS
from support.monitoring import wait_for_writer
from support.processes import restart_processes, try_start
from support.raw_s3 import RawS3Client
from support.voter_database import truncate_manifest, write_until_flush

OBJECT_COUNT = 100
ROUND_COUNT = 6


def test_reads_return_last_write(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster()
    client = RawS3Client(cluster)
    voter = min(set(VOTERS) - {wait_for_writer(cluster)})
    for index in range(OBJECT_COUNT):
        client.send_checked("PUT", f"/{BUCKET}/overwritten-{index}", b"old")
        client.send_checked("PUT", f"/{BUCKET}/deleted-{index}", b"old")
    write_until_flush(cluster, voter)
    expected: dict[str, bytes | None] = {}
    for index in range(OBJECT_COUNT):
        for key in (f"overwritten-{index}", f"created-{index}"):
            client.send_checked("PUT", f"/{BUCKET}/{key}", b"new")
            expected[key] = b"new"
        client.send_checked("DELETE", f"/{BUCKET}/deleted-{index}")
        expected[f"deleted-{index}"] = None
    write_until_flush(cluster, voter)

    cluster.stop(voter)
    truncate_manifest(cluster, voter)
    try_start(cluster, voter)
    restart_processes(cluster, "gateway0")  # It would avoid the voter that was down.

    for key in ROUND_COUNT * list(expected):
        response = client.send_request("GET", f"/{BUCKET}/{key}")
        if response.status_code in (200, 404):
            assert (response.body if response.status_code == 200 else None) == expected[key], key
