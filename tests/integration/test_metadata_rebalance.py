"""Metadata groups are added to a cluster, and take over slots, while it serves."""

import contextlib
import itertools
import json
import os
import shutil
from collections.abc import Callable
from pathlib import Path
from typing import Any

from conftest import ClusterFactory
from support import archival
from support.backups import create_backup, wait_for_fsck_report
from support.checked_load import run_checked_load
from support.cluster import Cluster, list_group_voters, run_stripeline, wait_until
from support.delivery import get_usage
from support.meta_groups import add_groups, get_id_group, get_key_group, restore_group
from support.monitoring import wait_for_writer
from support.objects import upload_objects, verify_objects
from support.raw_s3 import RawS3Client
from support.s3 import KIB, create_bucket, delete_objects, expect_error
from support.storage import (
    list_blocks,
    list_piece_files,
    list_records,
    list_stripes,
    run_fsck,
    wait_until_settled,
)
from support.streaming_put import StreamingPut

SMALL_TOPOLOGY = {"rack_count": 3, "nodes_per_rack": 1, "meta_group_count": 1}
# Without a quarantine, a file that a group calls unknown is deleted at once.
NO_QUARANTINE = '[meta]\nquarantine = "0s"\n[node]\nreconcile_interval = "1s"\n'


def list_groups(cluster: Cluster) -> list[dict[str, Any]]:
    groups: list[dict[str, Any]] = cluster.run_json("status")["metadata_groups"]
    return groups


def is_moved(key: str) -> bool:
    """A group gives its highest slots away."""
    return get_key_group(archival.BUCKET, key, 4096) >= 2048


def list_keys(s3: Any, bucket: str) -> list[str]:
    pages = s3.get_paginator("list_objects_v2").paginate(Bucket=bucket)
    return [entry["Key"] for page in pages for entry in page.get("Contents", [])]


def test_a_serving_cluster_grows_without_a_restart(
    create_cluster: ClusterFactory, tmp_path: Path
) -> None:
    settings = '[maintenance]\ncompaction_interval = "200ms"\n'
    cluster = create_cluster(rack_count=4, meta_group_count=1, settings=settings)
    old_config = shutil.copy(cluster.config_path, cluster.directory / "old.toml")
    s3, bucket = cluster.create_s3_client(), archival.BUCKET
    objects = archival.upload_blocks(cluster, [64 * KIB] * 12)
    # More directories than a block's summary holds, so that a prefix needs a listing.
    for index in range(60):
        objects |= upload_objects(s3, bucket, [20_000], f"packed/{index}/")
    uploads = [{"Bucket": bucket, "Key": f"multipart{index}"} for index in range(8)]
    etags = []
    for upload in uploads:
        objects[upload["Key"]] = os.urandom(70_000)
        upload["UploadId"] = s3.create_multipart_upload(**upload)["UploadId"]
        etags.append(s3.upload_part(**upload, PartNumber=1, Body=objects[upload["Key"]])["ETag"])
    # Each has dedicated blocks before the move, and every other one a packed remainder after it.
    keys = itertools.islice((key for key in map("stream{}".format, range(99)) if is_moved(key)), 4)
    bodies = {key: os.urandom(2048 * KIB + index % 2) for index, key in enumerate(keys)}
    puts = [
        StreamingPut(RawS3Client(cluster), f"/{bucket}/{key}", body) for key, body in bodies.items()
    ]
    for put in puts:
        put.send_bytes(300 * KIB)
    block_ids = {block["original_id"] for block in list_blocks(cluster)}

    load_bucket = create_bucket(s3)
    with run_checked_load(cluster, load_bucket) as clients, contextlib.ExitStack() as senders:
        for put in puts:
            senders.enter_context(put.send_in_background())
        cluster.run("cluster", "up", "--dir", cluster.directory, "--meta-groups", 3)
        result = cluster.run_json("metadata", "rebalance")
    assert [client.errors for client in clients] == [[]] * len(clients)
    assert (result["state"], result["slot_count"]) == ("even", 2730)
    assert [group["slot_count"] for group in result["metadata_groups"]] == [1366, 1365, 1365]
    assert cluster.run_json("metadata", "rebalance")["slot_count"] == 0
    for name in ("gateway0", "meta0", "r0n0"):
        assert cluster.read_log(name).count("starting: version") == 1
    status = run_stripeline("status", "--json", "--config", old_config)
    assert len(json.loads(status.stdout)["metadata_groups"]) == 3

    assert [put.finish_request().status_code for put in puts] == [200] * len(puts)
    assert len(s3.list_multipart_uploads(Bucket=bucket)["Uploads"]) == len(uploads)
    for upload, etag in zip(uploads, etags):
        parts = [{"PartNumber": 1, "ETag": etag}]
        s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts})
    objects |= bodies
    assert list_keys(s3, bucket) == sorted(objects)
    verify_objects(s3, bucket, objects)
    delete_objects(s3, load_bucket, list_keys(s3, load_bucket))
    s3.delete_bucket(Bucket=load_bucket)
    groups = list_groups(cluster)
    assert sum(group["object_count"] for group in groups) == len(objects)
    assert all(group["object_count"] > 0 for group in groups)

    # No bytes have moved, and a write in flight has left its blocks where it began.
    extents = {record["key"]: record["extents"] for record in list_records(cluster, "object")}
    assert block_ids <= {block["original_id"] for block in list_blocks(cluster)}
    assert {get_id_group(extents[key][0]["block"]) for key in bodies} == {0}
    assert {get_id_group(extents[key][-1]["block"]) for key in bodies} != {0}

    for key in [key for key in objects if key.startswith("packed/") and is_moved(key)][:2]:
        selection = ("--older-than=0s", f"--bucket={bucket}", f"--prefix={key}")
        plan = cluster.run_json("archive", "plan", *selection)
        assert plan["selected_blocks"] == len(extents[key]), key
    archival.run_job(cluster)
    striped_ids = {block["original_id"] for block in list_blocks(cluster) if block["stripe"]}
    archived_keys = {key for key in objects if extents[key][0]["block"] in striped_ids}
    assert len(archived_keys) > len(objects) / 2
    for entry in s3.list_objects_v2(Bucket=bucket)["Contents"]:
        is_archived = entry["Key"] in archived_keys
        assert (entry["StorageClass"] != "STANDARD") == is_archived
        assert ("StorageClass" in s3.head_object(Bucket=bucket, Key=entry["Key"])) == is_archived
    verify_objects(s3, bucket, objects)

    old_stripe_ids = {stripe["id"] for stripe in list_stripes(cluster)}
    kept = {key: objects[key] for key in sorted(objects.keys() - bodies.keys())[::8]}
    delete_objects(s3, bucket, objects.keys() - kept.keys())
    wait_until(
        lambda: not old_stripe_ids & {stripe["id"] for stripe in list_stripes(cluster)},
        "compaction of every stripe",
    )
    verify_objects(s3, bucket, kept)
    wait_until_settled(cluster)
    assert run_fsck(cluster)["ok"]
    with expect_error("BucketNotEmpty"):
        s3.delete_bucket(Bucket=bucket)
    delete_objects(s3, bucket, kept)
    s3.delete_bucket(Bucket=bucket)
    wait_until(lambda: not list_stripes(cluster), "the release of every stripe")


def test_a_rebalance_resumes_after_crashes(create_cluster: ClusterFactory) -> None:
    cluster = create_cluster(**SMALL_TOPOLOGY, settings=NO_QUARANTINE)
    s3 = cluster.create_s3_client()
    bucket = create_bucket(s3)
    objects = upload_objects(s3, bucket, [1000] * 200 + [70_000] * 10)
    add_groups(cluster, 3, **SMALL_TOPOLOGY, settings=NO_QUARANTINE)

    def crash_when(has_reached: Callable[[list[Any]], object], step: str, *names: str) -> None:
        def is_due() -> bool:
            output = cluster.run("status", "--json", check=False).stdout
            groups = json.loads(output)["metadata_groups"] if output else None
            return bool(groups and (has_reached(groups) or groups[2]["slot_count"]))

        wait_until(is_due, step)
        cluster.stop(*names)
        cluster.start()

    with run_checked_load(cluster, create_bucket(s3), interval_s=0.03):
        assert cluster.run_json("metadata", "rebalance", "--no-wait")["state"] == "running"
        source_writer = wait_for_writer(cluster)
        crash_when(lambda groups: groups[0]["move"], "the start", source_writer)
        crash_when(lambda groups: groups[1]["object_count"], "a batch", *list_group_voters(1))
        crash_when(lambda groups: groups[1]["slot_count"], "the handover")
        result = cluster.run_json("metadata", "rebalance")
    assert [group["slot_count"] for group in result["metadata_groups"]] == [1366, 1365, 1365]
    assert list_keys(s3, bucket) == sorted(objects)
    wait_until(lambda: get_usage(cluster, bucket)["complete"], "exact usage")
    usage = get_usage(cluster, bucket)
    assert (usage["objects"], usage["bytes"]) == (len(objects), sum(map(len, objects.values())))
    verify_objects(s3, bucket, objects)
    wait_until(lambda: wait_for_fsck_report(cluster)["ok"], "fsck passes")


def split_cluster(create_cluster: ClusterFactory) -> tuple[Cluster, Path, dict[str, bytes]]:
    """Returns the cluster, a backup of both groups from before the move, and its objects."""
    topology = SMALL_TOPOLOGY | {"settings": NO_QUARANTINE}
    cluster = create_cluster(**topology)
    objects = archival.upload_blocks(cluster, [1000, 70_000, 64 * KIB] * 10)
    add_groups(cluster, 2, **topology)
    return cluster, create_backup(cluster), objects


def test_a_restored_source_keeps_the_objects_of_the_destination(
    create_cluster: ClusterFactory,
) -> None:
    cluster, backup, objects = split_cluster(create_cluster)
    s3, bucket = cluster.create_s3_client(), archival.BUCKET
    # The restore loses the blocks of these, and the names of those that have not moved.
    forgotten = upload_objects(s3, bucket, [64 * KIB] * 10, "forgotten")
    cluster.run("metadata", "rebalance")
    objects |= upload_objects(s3, bucket, [2000] * 20, "later")
    # The restore brings back the records of these blocks, of which only half get their names back.
    deleted = {key for key, body in objects.items() if len(body) == 64 * KIB}
    deleted_files = {
        Path(copy["file"])
        for block in list_blocks(cluster)
        if block["key"] in deleted
        for copy in block["copies"]
    }
    delete_objects(s3, bucket, deleted)
    objects = {key: body for key, body in objects.items() if key not in deleted}
    wait_until(lambda: not any(path.exists() for path in deleted_files), "the deletion of files")
    for record in list_records(cluster, "object"):
        if record["key"].startswith("later") and get_id_group(record["extents"][0]["block"]) == 0:
            del objects[record["key"]]
    files = {Path(copy["file"]) for block in list_blocks(cluster) for copy in block["copies"]}

    restore_group(cluster, 0, backup)
    verify_objects(s3, bucket, objects)
    broken_keys = set(list_keys(s3, bucket)) - objects.keys()
    assert set() < broken_keys - deleted < forgotten.keys()
    assert set() < broken_keys & deleted < deleted
    report = wait_for_fsck_report(cluster, "--changes", "--force-unfreeze")
    assert report["problem_counts"]["broken_moved_object"] == len(broken_keys - deleted)
    assert report["deletes_frozen"] and "unfreeze_refused" in report["problem_counts"]
    assert files <= set(list_piece_files(cluster))

    delete_objects(s3, bucket, broken_keys)
    wait_until(
        lambda: not wait_for_fsck_report(cluster, "--force-unfreeze")["deletes_frozen"], "unfreeze"
    )
    wait_until(
        lambda: sum(group["object_count"] for group in list_groups(cluster)) == len(objects),
        "the source removes its stale names",
    )
    wait_until(lambda: wait_for_fsck_report(cluster)["ok"], "the orphans are deleted")
    assert list_keys(s3, bucket) == sorted(objects)
    verify_objects(s3, bucket, objects)


def test_a_destination_does_not_restore_alone_to_before_a_move(
    create_cluster: ClusterFactory,
) -> None:
    cluster, backup, objects = split_cluster(create_cluster)
    s3, bucket = cluster.create_s3_client(), archival.BUCKET
    cluster.run("metadata", "rebalance", "--no-wait")
    assert cluster.run_json("metadata", "rebalance", "--cancel")["state"] == "cancelled"
    wait_until(lambda: not list_groups(cluster)[0]["move"], "the end of the move")
    cluster.run("metadata", "rebalance")
    kept_count = list_groups(cluster)[0]["object_count"]
    files = {Path(copy["file"]) for block in list_blocks(cluster) for copy in block["copies"]}

    restore_group(cluster, 1, backup)
    report = wait_for_fsck_report(cluster, "--force-unfreeze", "--accept-data-loss")
    assert report["deletes_frozen"] and "unowned_slots" in report["problem_counts"]
    wait_until(lambda: "2048 slots have no owner" in cluster.run("status").stdout, "the status")
    assert "fsck" in cluster.run("metadata", "rebalance", check=False).stderr
    assert files <= set(list_piece_files(cluster))

    # With the source's backup, nothing is lost.
    restore_group(cluster, 0, backup)
    wait_until(lambda: not wait_for_fsck_report(cluster)["deletes_frozen"], "fsck passes")
    verify_objects(s3, bucket, objects)

    # Without it, the operator can give the slots' objects up.
    cluster.run("metadata", "rebalance")
    restore_group(cluster, 1, backup)
    adopt = ("metadata", "adopt-slots", "--group", 1, "--accept-data-loss")
    wait_until(lambda: cluster.run(*adopt, check=False).returncode == 0, "the adoption")
    wait_until(lambda: not wait_for_fsck_report(cluster)["deletes_frozen"], "fsck passes")
    keys = list_keys(s3, bucket)
    assert len(keys) == kept_count
    verify_objects(s3, bucket, {key: objects[key] for key in keys})
