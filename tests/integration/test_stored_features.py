"""A stored cluster with the records that version 0.3.0 added must open whole.

Running this file writes the fixture: PYTHONPATH=tests /usr/bin/python3 FILE
"""

import json
import tempfile
from pathlib import Path
from typing import Any

from support.archival import run_job
from support.cluster import Cluster, wait_until
from support.compaction import wait_for_compaction
from support.delivery import create_policy, get_usage, send_unsigned
from support.meta_groups import add_groups
from support.objects import verify_objects
from support.s3 import delete_objects, expect_error
from support.storage import get_space, list_blocks, list_records, list_stripes
from support.stored_clusters import extract_archive, generate_contents, write_archive

FIXTURE_NAME = "format-3-features"
BUCKET = "fixture"
KEY_FILE = "read-only-key.json"
TOPOLOGY: dict[str, Any] = {
    "rack_count": 5,
    "nodes_per_rack": 4,
    "settings": '[cluster]\nmax_block_size = "8KiB"\n[maintenance]\ncompaction_interval = "200ms"',
}
RETENTION = "30000d"
RULE = {"ID": "old", "Filter": {"Prefix": ""}, "Status": "Enabled", "Expiration": {"Days": 30000}}
CORS_RULE = {"AllowedMethods": ["GET"], "AllowedOrigins": ["*"]}


def generate_objects(prefix: str, count: int, size: int) -> dict[str, bytes]:
    keys = [f"{prefix}/{index}" for index in range(count)]
    return {key: generate_contents(key, size) for key in keys}


# These are archived. Then all but every fifth are deleted, so that compaction merges their blocks.
SPARSE = generate_objects("sparse", 600, 700)
MERGED = dict(list(SPARSE.items())[::5])
RETAINED = generate_objects("retained", 20, 3000)
INFREQUENT = generate_objects("infrequent", 3, 9000)
CURRENT = MERGED | INFREQUENT | generate_objects("public", 20, 3000)


def write_objects(cluster: Cluster) -> None:
    s3 = cluster.create_s3_client()
    s3.create_bucket(Bucket=BUCKET)
    for key, body in SPARSE.items():
        s3.put_object(Bucket=BUCKET, Key=key, Body=body)
    run_job(cluster)
    delete_objects(s3, BUCKET, SPARSE.keys() - MERGED.keys())
    wait_for_compaction(cluster)
    objects = list_records(cluster, "object")
    original_ids = {extent["block"] for record in objects for extent in record["extents"]}
    data_block_count = len(list_blocks(cluster)) - 4 * len(list_stripes(cluster))
    assert data_block_count < len(original_ids), "no blocks were merged"

    s3.put_bucket_lifecycle_configuration(Bucket=BUCKET, LifecycleConfiguration={"Rules": [RULE]})
    s3.put_bucket_cors(Bucket=BUCKET, CORSConfiguration={"CORSRules": [CORS_RULE]})
    s3.put_bucket_policy(Bucket=BUCKET, Policy=create_policy(BUCKET, "public/*"))
    cluster.run("retention", "set", "--bucket", BUCKET, RETENTION)
    for key in sorted((CURRENT | RETAINED).keys() - MERGED.keys()):
        storage_class = "STANDARD_IA" if key in INFREQUENT else "STANDARD"
        body = (CURRENT | RETAINED)[key]
        s3.put_object(Bucket=BUCKET, Key=key, Body=body, StorageClass=storage_class)
    delete_objects(s3, BUCKET, RETAINED)


def write_fixture() -> None:
    with tempfile.TemporaryDirectory() as directory:
        cluster = Cluster(Path(directory), meta_group_count=1, **TOPOLOGY)
        try:
            cluster.start()
            write_objects(cluster)
            key = cluster.run_json("key", "create", "--allow", "get")
            (cluster.directory / KEY_FILE).write_text(json.dumps(key))
            add_groups(cluster, 2, **TOPOLOGY)
            cluster.run("metadata", "rebalance")
        finally:
            cluster.stop()
        write_archive(cluster, FIXTURE_NAME, KEY_FILE)


def test_cluster_with_moved_slots_settings_and_retained_objects_opens_whole(create_cluster) -> None:
    cluster = create_cluster(start=False, meta_group_count=2, **TOPOLOGY)
    extract_archive(cluster, FIXTURE_NAME)
    cluster.start()
    s3 = cluster.create_s3_client()
    listed_keys = [entry["Key"] for entry in s3.list_objects_v2(Bucket=BUCKET)["Contents"]]
    assert listed_keys == sorted(CURRENT)
    assert all(group["object_count"] for group in cluster.run_json("status")["metadata_groups"])
    reader = cluster.create_s3_client(json.loads((cluster.directory / KEY_FILE).read_text()))
    verify_objects(reader, BUCKET, CURRENT)
    with expect_error("AccessDenied"):
        reader.list_objects_v2(Bucket=BUCKET)

    assert s3.get_bucket_lifecycle_configuration(Bucket=BUCKET)["Rules"] == [RULE]
    assert 'rule-id="old"' in s3.head_object(Bucket=BUCKET, Key="public/0")["Expiration"]
    assert s3.get_bucket_cors(Bucket=BUCKET)["CORSRules"] == [CORS_RULE]
    assert send_unsigned(cluster, f"/{BUCKET}/public/0").body == CURRENT["public/0"]
    assert send_unsigned(cluster, f"/{BUCKET}/sparse/0").status_code == 403
    assert s3.head_object(Bucket=BUCKET, Key="infrequent/0")["StorageClass"] == "STANDARD_IA"
    assert cluster.run_json("fsck")["object_count"] == len(CURRENT | RETAINED)

    report = cluster.run_json("undelete", "--bucket", BUCKET, "--since", RETENTION)
    assert report["undeleted"]["objects"] == len(RETAINED)
    objects = CURRENT | RETAINED
    verify_objects(s3, BUCKET, objects)
    usage = get_usage(cluster, BUCKET)
    assert (usage["objects"], usage["bytes"]) == (len(objects), sum(map(len, objects.values())))

    # The second group's names release their bytes in the first.
    cluster.run("retention", "set", "--bucket", BUCKET, "0s")
    delete_objects(s3, BUCKET, objects)
    wait_until(lambda: get_space(cluster)["live_copy_bytes"] == 0, "the release of every block")


if __name__ == "__main__":
    write_fixture()
