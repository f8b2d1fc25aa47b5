"""Archived blocks that are read much get replicas again, until a job finds them cold."""

from typing import Any

from support.archival import BUCKET, run_job, upload_blocks, verify_archived_cluster
from support.cluster import Cluster, wait_until
from support.s3 import read_object
from support.storage import get_space, list_blocks, list_stripes, run_fsck

BLOCK_SIZE = 64 * 1024
# The budget is 2.4 blocks on 24 nodes of 64 MiB: the replicas of one block.
SETTINGS = '[maintenance]\nhot_read_rate = "1KiB/s"\nhot_replica_budget = 0.0001'


def list_holders(cluster: Cluster, key: str) -> dict[str, str]:
    """Returns the state of each copy of the object's block, by node."""
    [block] = [block for block in list_blocks(cluster) if block["key"] == key]
    return {copy["node"]: copy["state"] for copy in block["copies"]}


def read_until_hot(cluster: Cluster, s3: Any, key: str, content: bytes) -> None:
    def is_hot_after_reads() -> bool:
        for _ in range(20):
            assert read_object(s3, BUCKET, key) == content
        return len(list_holders(cluster, key)) == 3

    wait_until(is_hot_after_reads, f"hot replicas of {key}")


def test_replicas_come_within_the_budget_and_go_without_encoding(create_cluster) -> None:
    cluster = create_cluster(
        pack_objects=False, node_settings='capacity = "64MiB"', settings=SETTINGS
    )
    objects = upload_blocks(cluster, [BLOCK_SIZE] * 40)
    run_job(cluster)
    s3 = cluster.create_s3_client()
    stripes = list_stripes(cluster)
    first_key, second_key = (piece["key"] for piece in stripes[0]["pieces"][:2])
    stripe_ids = {stripe["id"] for stripe in stripes}
    archived = s3.head_object(Bucket=BUCKET, Key=first_key)
    assert archived["StorageClass"] == "STANDARD_IA"

    read_until_hot(cluster, s3, first_key, objects[first_key])
    hot = s3.head_object(Bucket=BUCKET, Key=first_key)
    assert "StorageClass" not in hot
    assert (hot["ETag"], hot["LastModified"]) == (archived["ETag"], archived["LastModified"])
    assert run_fsck(cluster)["ok"]

    # A block that is read far more takes the place of the first.
    read_until_hot(cluster, s3, second_key, objects[second_key])
    wait_until(lambda: len(list_holders(cluster, first_key)) == 1, "the first block's eviction")
    wait_until(lambda: get_space(cluster)["hot_copy_bytes"] == 2 * BLOCK_SIZE, "the counter")

    run_job(cluster, "--unread-for", "1h")
    holders = list_holders(cluster, second_key)
    assert len(holders) == 3
    spare_node = next(node for node, state in holders.items() if state == "spare")
    cluster.run("drain", spare_node)
    assert spare_node not in list_holders(cluster, second_key)

    def is_cold_after_job() -> bool:
        # The report of the last reads may arrive after a job.
        assert run_job(cluster)["archived_blocks"] == 0
        return get_space(cluster)["hot_copy_count"] == 0

    wait_until(is_cold_after_job, "a job to drop the hot replicas")
    assert {stripe["id"] for stripe in list_stripes(cluster)} == stripe_ids
    assert s3.head_object(Bucket=BUCKET, Key=second_key)["StorageClass"] == "STANDARD_IA"
    # With several metadata groups, each may leave a remainder.
    archived_count = 10 * len(stripes)
    cold_objects = {key: objects[key] for key in objects.keys() - {first_key, second_key}}
    verify_archived_cluster(cluster, cold_objects, len(objects) - archived_count, archived_count)
