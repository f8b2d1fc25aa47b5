"""Blocks written after a job started are left to the next job, also if the archivers restart."""

from collections.abc import Callable

from support.archival import BUCKET, create_slow_topology, start_job, upload_blocks
from support.cluster import Cluster
from support.job_progress import poll_job_end
from support.s3 import KIB

ARCHIVERS = ("archiver0", "archiver1")
OLD_BLOCK_COUNT = 30


def test_recovered_job_keeps_its_selection(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(
        rack_count=4, nodes_per_rack=4, pack_objects=False, **create_slow_topology(100e3)
    )
    upload_blocks(cluster, [32 * KIB] * OLD_BLOCK_COUNT, prefix="old-")
    start_job(cluster)
    cluster.stop(*ARCHIVERS)
    upload_blocks(cluster, [32 * KIB] * 50, prefix="new-")
    cluster.start(*ARCHIVERS)
    status = poll_job_end(cluster)
    assert (status["state"], status["selected_blocks"]) == ("done", OLD_BLOCK_COUNT)
    listing = cluster.create_s3_client().list_objects_v2(Bucket=BUCKET, Prefix="new-")
    assert {entry["StorageClass"] for entry in listing["Contents"]} == {"STANDARD"}
