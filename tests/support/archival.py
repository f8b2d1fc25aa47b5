"""Starts archival jobs on a test cluster and checks what they leave on its disks."""

from collections import Counter
from collections.abc import Iterable
from pathlib import Path
from typing import Any

from support.cluster import Cluster, wait_until
from support.objects import upload_objects, verify_objects
from support.polling import poll_until
from support.s3 import KIB
from support.storage import get_space, list_blocks, list_stripes

BLOCK_SIZE = 128 * KIB
FIRST_PACKED_SIZE = 64 * KIB
BUCKET = "cold"
LINK_BYTES_PER_S = 10e9 / 8
ENDED_STATES = ("done", "cancelled", "failed")

JobStatus = dict[str, Any]


def get_share(cap_bytes_per_s: float) -> str:
    """Returns the share that gives the default 10 Gbit/s links this cap."""
    return f"{cap_bytes_per_s / LINK_BYTES_PER_S:.8f}"


def create_slow_topology(cap_bytes_per_s: float = 500e3, settings: str = "") -> dict[str, Any]:
    """Returns arguments of create_topology under which a job takes seconds.

    A small share of fast links, unlike slow links, leaves the test's own reads without effect on
    the job.
    """
    return {"settings": f"{settings}\n[archive]\nlink_share = {get_share(cap_bytes_per_s)}"}


def upload_blocks(
    cluster: Cluster, sizes: Iterable[int], bucket: str = BUCKET, prefix: str = "object-"
) -> dict[str, bytes]:
    """Uploads one object of each size, creating `bucket` if necessary.

    After a slow sync the gateway writes a block again. This then awaits the deletion of its first
    files, unless a fault prevents that.
    """

    def count_slow_syncs() -> int:
        return cluster.read_log("gateway0").count("has not synced after")

    slow_sync_count = count_slow_syncs()
    s3 = cluster.create_s3_client()
    if bucket not in [entry["Name"] for entry in s3.list_buckets()["Buckets"]]:
        s3.create_bucket(Bucket=bucket)
    objects = upload_objects(s3, bucket, sizes, prefix)
    if count_slow_syncs() > slow_sync_count:
        poll_until(lambda: not get_space(cluster)["tombstoned_copy_count"], timeout_s=5)
    return objects


def upload_mixed_blocks(
    cluster: Cluster,
    block_count: int,
    bucket: str = BUCKET,
    prefix: str = "object-",
    min_dedicated_size: int = FIRST_PACKED_SIZE,
) -> dict[str, bytes]:
    """Adds exactly `block_count` blocks to a cluster that stores under 16 MiB.

    Half of them are packed, and the last of those stays open. The others have unequal lengths, none
    a multiple of a chunk or of a SIMD register.
    """
    expected_count = len(list_blocks(cluster)) + block_count
    objects = upload_blocks(cluster, [], bucket)
    s3 = cluster.create_s3_client()
    # One connection has one open block.
    packed_bytes = block_count // 2 * FIRST_PACKED_SIZE - FIRST_PACKED_SIZE // 8
    for index in range(packed_bytes // 20_100):
        objects |= upload_objects(s3, bucket, [20_000], f"{prefix}packed-{index}-")
    dedicated_count = expected_count - len(list_blocks(cluster))
    sizes = [min_dedicated_size + 997 * (index % 10) + 1 for index in range(dedicated_count)]
    objects |= upload_objects(s3, bucket, sizes, prefix)
    assert len(list_blocks(cluster)) == expected_count
    return objects


def run_job(cluster: Cluster, *arguments: object) -> JobStatus:
    status: JobStatus = cluster.run_json("archive", "run", "--older-than", "0s", *arguments)
    return status


def start_job(cluster: Cluster, *arguments: object) -> JobStatus:
    return run_job(cluster, "--detach", *arguments)


def get_job_status(cluster: Cluster) -> JobStatus:
    status: JobStatus = cluster.run_json("archive", "status")
    return status


def wait_for_job(cluster: Cluster) -> JobStatus:
    """Returns the final status of the latest job, which must succeed."""
    status: JobStatus = cluster.run_json("archive", "status", "--follow")
    return status


def wait_for_stripes_in_flight(cluster: Cluster) -> JobStatus:
    def get_busy_status() -> JobStatus | None:
        status = get_job_status(cluster)
        assert status["state"] not in ENDED_STATES, status
        return status if status["stripes_in_flight"] > 0 else None

    return wait_until(get_busy_status, "a stripe in flight")


def count_skipped_blocks(status: JobStatus) -> dict[str, int]:
    return {entry["reason"]: entry["blocks"] for entry in status["skipped"]}


def list_copy_files(cluster: Cluster) -> set[Path]:
    """Returns every finished or partial copy on the nodes' disks."""
    return {
        path
        for node in cluster.list_processes("node")
        for pattern in ("pieces/*/*", "incoming/*")
        for path in Path(node["data_directory"]).glob(pattern)
    }


def verify_archived_cluster(
    cluster: Cluster,
    objects: dict[str, bytes],
    replicated_block_count: int = 0,
    archived_block_count: int | None = None,
) -> None:
    """Asserts exact reads, valid placement, and that no file is missing or left over.

    `objects` are in BUCKET and fill `archived_block_count` blocks, by default one each. The cluster
    has `replicated_block_count` other blocks.
    """
    verify_objects(cluster.create_s3_client(), BUCKET, objects)
    stripes = list_stripes(cluster)
    assert 10 * len(stripes) == (archived_block_count or len(objects))
    for stripe in stripes:
        pieces = stripe["pieces"]
        assert len({piece["node"] for piece in pieces}) == 14, stripe
        assert len({piece["rack"] for piece in pieces[10:]}) == 4, stripe
        assert max(Counter(piece["rack"] for piece in pieces).values()) <= 4, stripe

    def has_exact_files() -> bool:
        files = list_copy_files(cluster)
        pieces = {
            Path(piece["file"]) for entry in list_stripes(cluster) for piece in entry["pieces"]
        }
        return pieces <= files and len(files - pieces) == 3 * replicated_block_count

    wait_until(has_exact_files, "exactly 14 files per stripe and 3 per replicated block")
