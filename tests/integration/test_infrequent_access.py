"""Uploads with the storage class STANDARD_IA, and their archival without a job."""

from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from support.archival import get_share, run_job, upload_blocks
from support.cluster import DEFAULT_META_GROUP_COUNT, Cluster, wait_until
from support.objects import verify_objects
from support.s3 import KIB, MIB, get_gateway_metric, read_object
from support.storage import get_space, list_blocks, list_records

CLASS = {"StorageClass": "STANDARD_IA"}


def list_classes(s3: Any, bucket: str) -> dict[str, str]:
    """Also checks that HEAD agrees with the listing."""
    classes = {x["Key"]: x["StorageClass"] for x in s3.list_objects_v2(Bucket=bucket)["Contents"]}
    for key, name in classes.items():
        assert s3.head_object(Bucket=bucket, Key=key).get("StorageClass", "STANDARD") == name
    return classes


def test_class_is_reported_and_has_its_own_blocks(cluster: Cluster, s3: Any, bucket: str) -> None:
    s3.put_object(Bucket=bucket, Key="hot", Body=b"hot")
    s3.put_object(Bucket=bucket, Key="put", Body=b"cold", **CLASS)
    s3.copy_object(Bucket=bucket, Key="copy", CopySource=f"{bucket}/hot", **CLASS)
    s3.copy_object(Bucket=bucket, Key="hot-copy", CopySource=f"{bucket}/put")
    for key in ("changed", "relabeled"):
        s3.put_object(Bucket=bucket, Key=key, Body=b"1", **({} if key == "changed" else CLASS))
    onto_itself = {"Bucket": bucket, "MetadataDirective": "REPLACE", "Metadata": {"a": "b"}}
    s3.copy_object(Key="changed", CopySource=f"{bucket}/changed", **onto_itself, **CLASS)
    s3.copy_object(Key="relabeled", CopySource=f"{bucket}/relabeled", **onto_itself)
    upload = {"Bucket": bucket, "Key": "parts"}
    upload["UploadId"] = s3.create_multipart_upload(**upload, **CLASS)["UploadId"]
    etag = s3.upload_part(**upload, PartNumber=1, Body=b"part")["ETag"]
    assert s3.list_parts(**upload)["StorageClass"] == "STANDARD_IA"
    assert s3.list_multipart_uploads(Bucket=bucket)["Uploads"][0]["StorageClass"] == "STANDARD_IA"
    parts = {"Parts": [{"PartNumber": 1, "ETag": etag}]}
    s3.complete_multipart_upload(**upload, MultipartUpload=parts)

    classes = list_classes(s3, bucket)
    assert {key for key, name in classes.items() if name == "STANDARD"} == {"hot", "hot-copy"}
    assert len(classes) == 7 and read_object(s3, bucket, "copy") == b"hot"
    is_infrequent = {block["id"]: block["infrequent_access"] for block in list_blocks(cluster)}
    for record in list_records(cluster, "object"):
        expected = classes[record["key"]] == "STANDARD_IA"
        assert is_infrequent[record["extents"][0]["block"]] == expected, record["key"]


def test_backlog_is_archived_without_a_job_and_yields_to_one(
    create_cluster: Callable[..., Cluster]
) -> None:
    # At this share, the backlog takes minutes.
    cluster = create_cluster(
        settings=f"[archive]\nlink_share = {get_share(50e3)}", pack_objects=False
    )
    s3 = cluster.create_s3_client()
    hot = upload_blocks(cluster, [4 * KIB] * 30, "hot")
    s3.create_bucket(Bucket="cold")
    cold = {f"object-{index}": bytes([index]) * 2 * MIB for index in range(30)}
    for key, body in cold.items():
        s3.put_object(Bucket="cold", Key=key, Body=body, **CLASS)

    def has_started() -> bool:
        logs = cluster.read_log("archiver0") + cluster.read_log("archiver1")
        return "Archiving STANDARD_IA uploads: " in logs

    wait_until(has_started, "the archival of the backlog")
    assert "Backlog " in cluster.run("status").stdout
    job = run_job(cluster, "--bucket", "hot", "--prefix", "none")
    assert job["state"] == "done" and get_space(cluster)["backlog_block_count"] > 10

    cluster.run("archive", "set-share", "0.3")
    max_count = 9 * DEFAULT_META_GROUP_COUNT
    wait_until(lambda: get_space(cluster)["backlog_block_count"] <= max_count, "the backlog")
    assert set(list_classes(s3, "hot").values()) == {"STANDARD"}
    assert len(cluster.run_json("archive", "list")["jobs"]) == 1
    verify_objects(s3, "cold", cold)
    verify_objects(s3, "hot", hot)


def test_uploads_wait_for_archival_and_leave_room_for_others(
    create_cluster: Callable[..., Cluster]
) -> None:
    # The nodes have 72 MiB besides their reserve, and three replicas would take 90.
    cluster = create_cluster(
        rack_count=8, nodes_per_rack=2, node_settings='capacity = "5MiB"', pack_objects=False
    )
    cold = {f"object-{index}": bytes([index]) * 256 * KIB for index in range(120)}
    # On an overloaded machine, the archivers may start after an upload's timeout.
    s3 = cluster.create_s3_client(retries={"max_attempts": 20, "mode": "standard"})
    s3.create_bucket(Bucket="cold")
    cluster.stop("archiver0", "archiver1")
    with ThreadPoolExecutor(4) as pool:
        uploads = [
            pool.submit(s3.put_object, Bucket="cold", Key=key, Body=body, **CLASS)
            for key, body in cold.items()
        ]
        wait_until(lambda: get_gateway_metric(cluster, "delayed_uploads_total"), "a delayed upload")
        hot = upload_blocks(cluster, [256 * KIB] * 4, "hot")
        assert not all(upload.done() for upload in uploads)
        cluster.start()
        for upload in uploads:
            upload.result()
    assert "with free space" not in cluster.read_log("gateway0")
    verify_objects(s3, "cold", cold)
    verify_objects(s3, "hot", hot)
