"""Every feature on a cluster whose keys are spread over several metadata groups."""

import random
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import botocore.exceptions
import pytest

from support import archival
from support.backups import create_backup, wait_for_fsck_report
from support.cluster import Cluster, list_group_voters, wait_until
from support.compaction import delete_sample
from support.meta_groups import generate_keys, get_id_group, get_key_group, restore_group
from support.objects import upload_objects, verify_objects
from support.s3 import KIB, MIB, create_bucket, expect_error, read_object, send_raw_request
from support.storage import (
    get_space,
    list_blocks,
    list_piece_files,
    list_records,
    list_stripes,
    run_fsck,
    wait_until_evacuated,
    wait_until_settled,
)

GROUP_COUNT = 3
FAST_MAINTENANCE = '[maintenance]\ncompaction_interval = "1s"\nrepair_delay = "5s"\n'


@pytest.fixture(scope="module")
def cluster(create_module_cluster) -> Cluster:
    shared: Cluster = create_module_cluster(meta_group_count=GROUP_COUNT)
    return shared


def get_key(bucket: str, group: int, prefix: str = "key", group_count: int = GROUP_COUNT) -> str:
    return next(generate_keys(bucket, prefix, group, group_count))


def roll_up(keys: list[str], prefix: str, delimiter: str) -> list[str]:
    """Returns the sorted entries of a listing. A key repeats if it does in `keys`."""
    names = [key for key in keys if key.startswith(prefix)]
    if not delimiter:
        return sorted(names)
    parts = [name.removeprefix(prefix).partition(delimiter) for name in names]
    common_prefixes = {prefix + head + found for head, found, _ in parts if found}
    return sorted([prefix + head for head, found, _ in parts if not found] + list(common_prefixes))


def draw_keys(key_count: int) -> list[str]:
    generator = random.Random(key_count)
    return [
        "".join(generator.choices("abcd/", k=generator.randint(1, 6))) for _ in range(key_count)
    ]


def get_error_code(error: botocore.exceptions.ClientError) -> str:
    return str(error.response["Error"]["Code"])


def test_object_listings_have_full_pages_in_order(s3: Any, bucket: str) -> None:
    keys = list({"k" + key for key in draw_keys(500)})
    # Under this prefix one group has far more than its share.
    skewed_keys = generate_keys(bucket, "skewed", 1, GROUP_COUNT)
    keys += [next(skewed_keys) for _ in range(100)]
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(lambda key: s3.put_object(Bucket=bucket, Key=key, Body=b""), keys))

    for prefix in ["", "k", "ka/", "skewed", "absent"]:
        for delimiter, page_size in [("", 1000), ("", 60), ("/", 1000), ("/", 17), ("b/", 40)]:
            expected = roll_up(keys, prefix, delimiter)
            pages = s3.get_paginator("list_objects_v2").paginate(
                Bucket=bucket, Prefix=prefix, Delimiter=delimiter, MaxKeys=page_size
            )
            for page in pages:
                listed = [entry["Key"] for entry in page.get("Contents", [])]
                assert listed == sorted(listed)
                listed += [entry["Prefix"] for entry in page.get("CommonPrefixes", [])]
                assert sorted(listed) == expected[:page_size], (prefix, delimiter)
                expected = expected[page_size:]
                assert page["IsTruncated"] == bool(expected)
    assert s3.list_objects_v2(Bucket=bucket, MaxKeys=0)["KeyCount"] == 0
    with expect_error("NoSuchBucket"):
        s3.list_objects_v2(Bucket="absent")


def test_upload_listings_continue_within_a_key(s3: Any, bucket: str) -> None:
    keys = ["k" + key[:2] for key in draw_keys(60)]
    upload_ids = {s3.create_multipart_upload(Bucket=bucket, Key=key)["UploadId"] for key in keys}
    for delimiter in ["", "/"]:
        names, listed_ids = [], []
        for page in s3.get_paginator("list_multipart_uploads").paginate(
            Bucket=bucket, Delimiter=delimiter, MaxUploads=7
        ):
            listed = [entry["Key"] for entry in page.get("Uploads", [])]
            names += sorted(listed + [entry["Prefix"] for entry in page.get("CommonPrefixes", [])])
            listed_ids += [entry["UploadId"] for entry in page.get("Uploads", [])]
        assert names == roll_up(keys, "", delimiter)
        assert delimiter or sorted(listed_ids) == sorted(upload_ids)


@pytest.mark.parametrize("size", [0, 3 * KIB, 5 * MIB + 1])
def test_copies_and_multipart_uploads_across_groups(s3: Any, bucket: str, size: int) -> None:
    body = random.Random(size).randbytes(size)
    source = {"Bucket": bucket, "Key": get_key(bucket, 1, "source")}
    etag = s3.put_object(**source, Body=body)["ETag"]
    for group in range(GROUP_COUNT):
        target = {"Bucket": bucket, "Key": get_key(bucket, group)}
        with expect_error("PreconditionFailed"):
            s3.copy_object(**target, CopySource=source, CopySourceIfNoneMatch=etag)
        s3.copy_object(**target, CopySource=source, CopySourceIfMatch=etag)
        assert read_object(s3, bucket, target["Key"]) == body

        upload = target | {"UploadId": s3.create_multipart_upload(**target)["UploadId"]}
        part = s3.upload_part_copy(**upload, PartNumber=1, CopySource=source)["CopyPartResult"]
        parts = [{"PartNumber": 1, "ETag": part["ETag"]}]
        tail = b"tail" if size > 5 * MIB else b""
        if tail:
            parts += [
                {"PartNumber": 2, "ETag": s3.upload_part(**upload, PartNumber=2, Body=tail)["ETag"]}
            ]
        s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts})
        assert read_object(s3, bucket, target["Key"]) == body + tail
    s3.delete_object(**source)


def test_one_of_concurrent_conditional_writes_and_copies_wins(cluster: Cluster, s3, bucket) -> None:
    source = get_key(bucket, 0, "source")
    s3.put_object(Bucket=bucket, Key=source, Body=b"copied")

    def create_object(key: str, index: int) -> bytes:
        headers = {"If-None-Match": "*"}
        if index % 2 == 0:
            headers["x-amz-copy-source"] = f"/{bucket}/{source}"
        body = b"" if index % 2 == 0 else b"written"
        return send_raw_request(cluster, "PUT", f"/{bucket}/{key}", headers, body)

    for group in range(GROUP_COUNT):
        with ThreadPoolExecutor(6) as pool:
            responses = list(pool.map(create_object, [get_key(bucket, group)] * 6, range(6)))
        assert sum(b"PreconditionFailed" in response for response in responses) == 5, responses


@pytest.mark.parametrize("size", [KIB, 2 * MIB + KIB])
def test_a_writer_is_not_starved_by_copies_of_its_key(s3: Any, bucket: str, size: int) -> None:
    source = {"Bucket": bucket, "Key": get_key(bucket, 1, "source")}
    bodies = [bytes([version]) * size for version in range(12)]
    s3.put_object(**source, Body=bodies[0])
    acknowledged_version = 0

    def copy_until_last_version(key: str) -> None:
        while (min_version := acknowledged_version) < len(bodies) - 1:
            try:
                s3.copy_object(Bucket=bucket, Key=key, CopySource=source)
            except botocore.exceptions.ClientError as error:
                # The source has changed during each attempt.
                assert error.response["ResponseMetadata"]["HTTPStatusCode"] in (200, 500, 503)
                continue
            assert read_object(s3, bucket, key) in bodies[min_version:]

    with ThreadPoolExecutor(4) as pool:
        keys = [get_key(bucket, 2, f"copy{index}-") for index in range(4)]
        copies = [pool.submit(copy_until_last_version, key) for key in keys]
        try:
            for version in range(1, len(bodies)):
                s3.put_object(**source, Body=bodies[version])
                acknowledged_version = version
        finally:
            acknowledged_version = len(bodies) - 1
        for copy in copies:
            copy.result()
    assert read_object(s3, bucket, source["Key"]) == bodies[-1]


def test_a_bucket_is_deleted_only_if_every_group_is_empty(s3: Any, bucket: str) -> None:
    keys = [get_key(bucket, group) for group in range(GROUP_COUNT)]
    for key in keys:
        s3.put_object(Bucket=bucket, Key=key, Body=b"data")
        s3.create_multipart_upload(Bucket=bucket, Key=key)
    entries = [{"Key": key} for key in keys]
    deleted = s3.delete_objects(Bucket=bucket, Delete={"Objects": entries[:-1]})["Deleted"]
    assert deleted == entries[:-1]
    with expect_error("BucketNotEmpty"):
        s3.delete_bucket(Bucket=bucket)
    s3.delete_object(Bucket=bucket, Key=keys[-1])
    s3.delete_bucket(Bucket=bucket)
    for key in keys:
        with expect_error("NoSuchBucket"):
            s3.get_object(Bucket=bucket, Key=key)
        with expect_error("NoSuchBucket"):
            s3.put_object(Bucket=bucket, Key=key, Body=b"data")
    with expect_error("NoSuchBucket"):
        s3.delete_objects(Bucket=bucket, Delete={"Objects": entries})
    s3.create_bucket(Bucket=bucket)
    assert "Uploads" not in s3.list_multipart_uploads(Bucket=bucket)


def test_exactly_one_of_a_write_and_a_bucket_deletion_succeeds(s3: Any) -> None:
    for index in range(15):
        bucket = create_bucket(s3)
        key = get_key(bucket, index % GROUP_COUNT)
        with ThreadPoolExecutor(2) as pool:
            deletion = pool.submit(s3.delete_bucket, Bucket=bucket)
            write = pool.submit(s3.put_object, Bucket=bucket, Key=key, Body=b"data")
        errors: list[Any] = [write.exception(), deletion.exception()]
        codes = [error and get_error_code(error) for error in errors]
        assert codes in ([None, "BucketNotEmpty"], ["NoSuchBucket", None])
        assert errors[0] or read_object(s3, bucket, key) == b"data"


def test_a_key_and_its_revocation_hold_in_every_group(cluster: Cluster, bucket: str) -> None:
    access_key = cluster.run_json("key", "create")
    s3 = cluster.create_s3_client(access_key)
    keys = [get_key(bucket, group) for group in range(GROUP_COUNT)]
    for key in keys:
        s3.put_object(Bucket=bucket, Key=key, Body=b"data")
    cluster.run("key", "revoke", access_key["access_key"])
    for key in keys:
        with expect_error("InvalidAccessKeyId"):
            s3.put_object(Bucket=bucket, Key=key, Body=b"other data")


def test_a_group_that_is_down_costs_only_its_keys_and_listings(
    cluster: Cluster, s3, bucket
) -> None:
    keys = [get_key(bucket, group) for group in range(GROUP_COUNT)]
    for key in keys:
        s3.put_object(Bucket=bucket, Key=key, Body=b"old")
    cluster.stop(*list_group_voters(2))
    try:
        with ThreadPoolExecutor(4) as pool:
            failing_calls = [
                pool.submit(s3.get_object, Bucket=bucket, Key=keys[2]),
                pool.submit(s3.put_object, Bucket=bucket, Key=keys[2], Body=b"new"),
                pool.submit(s3.list_objects_v2, Bucket=bucket),
            ]
            entries = [{"Key": get_key(bucket, group, "absent")} for group in range(GROUP_COUNT)]
            deletion = pool.submit(s3.delete_objects, Bucket=bucket, Delete={"Objects": entries})
            new_bucket = create_bucket(s3)
            for group in [0, 1]:
                s3.put_object(Bucket=bucket, Key=keys[group], Body=b"new")
                target = get_key(new_bucket, 1 - group)
                s3.copy_object(Bucket=new_bucket, Key=target, CopySource=f"{bucket}/{keys[group]}")
                assert read_object(s3, new_bucket, target) == b"new"
        for call in failing_calls:
            with expect_error("ServiceUnavailable"):
                call.result()
        assert deletion.result()["Deleted"] == entries[:2]
        assert [error["Key"] for error in deletion.result()["Errors"]] == [entries[2]["Key"]]
        assert cluster.run("metadata", "status", check=False).returncode != 0
    finally:
        cluster.start()
    assert read_object(s3, bucket, keys[2]) in (b"old", b"new")
    assert s3.list_objects_v2(Bucket=bucket)["KeyCount"] == GROUP_COUNT


def test_archival_repair_drain_and_compaction_cover_every_group(create_cluster) -> None:
    cluster = create_cluster(meta_group_count=2, settings=FAST_MAINTENANCE)
    s3 = cluster.create_s3_client()
    objects = archival.upload_blocks(cluster, [64 * KIB] * 64 + [5 * KIB] * 40)
    object_counts = Counter(get_key_group(archival.BUCKET, key, 2) for key in objects)
    for record in list_records(cluster, "object"):
        group = get_key_group(record["bucket"], record["key"], 2)
        assert {get_id_group(extent["block"]) for extent in record["extents"]} == {group}

    def has_exact_counts() -> bool:
        groups = cluster.run_json("status")["metadata_groups"]
        return [group["object_count"] for group in groups] == [object_counts[0], object_counts[1]]

    wait_until(has_exact_counts, "status with each group's objects")

    block_counts = Counter(get_id_group(block["id"]) for block in list_blocks(cluster))
    job = archival.run_job(cluster)
    stripes = list_stripes(cluster)
    stripe_counts = Counter(get_id_group(stripe["id"]) for stripe in stripes)
    assert stripe_counts == {group: count // 10 for group, count in block_counts.items()}
    assert job["archived_blocks"] == 10 * len(stripes)
    assert cluster.run_json("stripe", "show", stripes[-1]["id"]) == stripes[-1]

    # Both nodes hold pieces of both groups.
    holders = [{piece["node"] for piece in stripes[index]["pieces"]} for index in (0, -1)]
    lost_node, drained_node = sorted(holders[0] & holders[1])[:2]
    cluster.stop(lost_node)
    verify_objects(s3, archival.BUCKET, objects)
    wait_until_evacuated(cluster, {lost_node})
    cluster.start(lost_node)
    cluster.run("drain", drained_node)
    wait_until_evacuated(cluster, {drained_node})

    delete_sample(cluster, archival.BUCKET, objects, 0.9)
    old_stripe_ids = {stripe["id"] for stripe in stripes}
    wait_until(
        lambda: not old_stripe_ids & {stripe["id"] for stripe in list_stripes(cluster)},
        "compaction of every stripe",
    )
    wait_until_settled(cluster)
    assert run_fsck(cluster)["ok"]
    verify_objects(s3, archival.BUCKET, objects)


def test_a_restored_group_loses_only_its_own_later_writes(create_cluster) -> None:
    cluster = create_cluster(meta_group_count=2)
    s3 = cluster.create_s3_client()
    bucket = create_bucket(s3)
    kept = upload_objects(s3, bucket, [64 * KIB, KIB] * 6, "first")
    for group in [1, 0]:
        backup = create_backup(cluster, f"backup{group}")
        later_bucket = f"later{group}"  # With a random name, one group could get all keys.
        s3.create_bucket(Bucket=later_bucket)
        later = upload_objects(s3, later_bucket, [64 * KIB, KIB] * 6)
        files = set(list_piece_files(cluster))
        restore_group(cluster, group, backup)
        wait_until(lambda: cluster.run_json("status")["deletes_frozen"], "the freeze")
        # The files of the lost objects are orphans.
        wait_until(
            lambda: not wait_for_fsck_report(cluster, "--force-unfreeze")["deletes_frozen"], "fsck"
        )

        later = {key: later[key] for key in later if get_key_group(later_bucket, key, 2) != group}
        listing = s3.list_objects_v2(Bucket=later_bucket)["Contents"]
        assert [entry["Key"] for entry in listing] == sorted(later)
        verify_objects(s3, later_bucket, later)
        verify_objects(s3, bucket, kept)
        assert files <= set(list_piece_files(cluster))
        kept |= upload_objects(s3, bucket, [KIB] * 6, f"after{group}")
    assert get_space(cluster)["damaged_copy_count"] == 0
    wait_until(lambda: run_fsck(cluster)["ok"], "the quarantine of the orphans")
