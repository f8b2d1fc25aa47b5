"""A cluster that PUTs have filled still archives, compacts, repairs, reads and deletes."""

import random

import botocore.exceptions

from support import archival
from support.cluster import Cluster, wait_until
from support.objects import verify_objects
from support.s3 import KIB, delete_objects
from support.storage import flip_byte, get_space, list_piece_files, run_fsck, wait_until_settled

BUCKET = archival.BUCKET
OBJECT_BYTES = 64 * KIB
MAX_CONSECUTIVE_REFUSALS = 5


def fill_cluster(cluster: Cluster, prefix: str) -> dict[str, bytes]:
    """Uploads objects until PUTs are refused, and returns the acknowledged ones."""
    s3 = cluster.create_s3_client()
    generator = random.Random(prefix)
    objects: dict[str, bytes] = {}
    refusal_count = 0
    while refusal_count < MAX_CONSECUTIVE_REFUSALS:
        key, body = f"{prefix}{len(objects):04d}", generator.randbytes(OBJECT_BYTES)
        try:
            s3.put_object(Bucket=BUCKET, Key=key, Body=body)
            objects[key] = body
            refusal_count = 0
        except botocore.exceptions.ClientError:
            refusal_count += 1
    return objects


def get_used_bytes(cluster: Cluster) -> int:
    wait_until_settled(cluster)
    return get_space(cluster)["live_copy_bytes"]


def test_full_cluster_frees_space(create_cluster) -> None:
    cluster = create_cluster(
        node_settings='capacity = "2MiB"', settings='[maintenance]\ncompaction_interval = "1s"'
    )
    s3 = cluster.create_s3_client()
    s3.create_bucket(Bucket=BUCKET)
    objects = fill_cluster(cluster, "first-")
    assert len(objects) > 150
    verify_objects(s3, BUCKET, objects)

    wait_until_settled(cluster)  # The copies of refused PUTs are deleted.
    for path in list_piece_files(cluster, "r0n0")[:2]:
        flip_byte(path, path.stat().st_size // 2)
    assert run_fsck(cluster)["problem_counts"]["corrupt_copy"] == 2
    wait_until(lambda: run_fsck(cluster)["ok"], "repair")

    block_count = get_space(cluster)["replicated_block_count"]
    assert archival.run_job(cluster)["archived_blocks"] == block_count // 10 * 10

    archived_keys = sorted(objects)
    wait_until_settled(cluster)
    objects |= wait_until(lambda: fill_cluster(cluster, "second-"), "PUTs to use the freed space")
    full_bytes = get_used_bytes(cluster)
    deleted_keys = random.Random(1).sample(archived_keys, 6 * len(archived_keys) // 10)
    delete_objects(s3, BUCKET, deleted_keys)
    expected_bytes = full_bytes - len(deleted_keys) * OBJECT_BYTES // 10
    wait_until(lambda: get_used_bytes(cluster) < expected_bytes, "compaction", timeout_s=60)
    verify_objects(s3, BUCKET, {key: objects[key] for key in objects.keys() - set(deleted_keys)})
    wait_until(lambda: run_fsck(cluster)["ok"], "a clean fsck")
