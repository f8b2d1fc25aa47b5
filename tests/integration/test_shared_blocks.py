"""Quiet buckets share packed blocks in a cluster that has many buckets."""

from collections import defaultdict
from collections.abc import Callable

from support.archival import run_job
from support.cluster import Cluster, wait_until
from support.raw_s3 import RawS3Client
from support.s3 import KIB
from support.storage import list_blocks, list_records, run_fsck

BUCKETS = [f"bucket{index}" for index in range(100)]
RULED_BUCKETS = set(BUCKETS[:4])
RULE = {
    "Filter": {},
    "Status": "Enabled",
    "Transitions": [{"Days": 30, "StorageClass": "STANDARD_IA"}],
}


def list_block_buckets(cluster: Cluster) -> dict[str, set[str]]:
    buckets = defaultdict(set)
    for record in list_records(cluster, "object"):
        for extent in record["extents"]:
            buckets[extent["block"]].add(record["bucket"])
    return buckets


def test_quiet_buckets_with_equal_rules_share_blocks(
    create_cluster: Callable[..., Cluster]
) -> None:
    cluster = create_cluster(meta_group_count=1)
    s3, client = cluster.create_s3_client(), RawS3Client(cluster)
    for bucket in (*BUCKETS, "busy"):
        s3.create_bucket(Bucket=bucket)
    for bucket in RULED_BUCKETS:
        configuration = {"Rules": [RULE]}
        s3.put_bucket_lifecycle_configuration(Bucket=bucket, LifecycleConfiguration=configuration)

    def is_sharing() -> bool:
        client.send_checked("PUT", f"/{BUCKETS[-1]}/first", b"first")
        return any(block["bucket"] == "" for block in list_blocks(cluster))

    wait_until(is_sharing, "the count of the buckets")
    objects = {f"/{x}/{key}": x.encode() * 500 for key in "abcd" for x in BUCKETS}
    objects |= {f"/busy/{index}": bytes([index]) * 20 * KIB for index in range(40)}
    for target, body in objects.items():
        client.send_checked("PUT", target, body)

    blocks = {block["id"]: block for block in list_blocks(cluster)}
    block_buckets = list_block_buckets(cluster)
    assert len(blocks) < len(BUCKETS) * 0.7
    assert all(x <= RULED_BUCKETS or not x & RULED_BUCKETS for x in block_buckets.values())
    assert RULED_BUCKETS in block_buckets.values()
    assert sum(block["bucket"] == "busy" for block in blocks.values()) >= 8

    for bucket in ("busy", BUCKETS[0], BUCKETS[50]):
        plan = cluster.run_json("archive", "plan", "--older-than", "0s", "--bucket", bucket)
        assert plan["selected_blocks"] == sum(bucket in x for x in block_buckets.values())
    assert run_job(cluster)["archived_blocks"] >= 30
    s3.delete_objects(Bucket=BUCKETS[9], Delete={"Objects": [{"Key": key} for key in "abcd"]})
    s3.delete_bucket(Bucket=BUCKETS[9])
    for target, body in objects.items():
        if not target.startswith(f"/{BUCKETS[9]}/"):
            assert client.send_checked("GET", target).body == body
    assert run_fsck(cluster)["problems"] == []
