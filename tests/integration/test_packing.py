"""Packed blocks: what they hold, when they are sealed, and what survives a failure."""

import hashlib
import itertools
import math
import random
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import botocore.exceptions
import pytest

from stripeline_lab.piece_file import read_payload
from support.archival import BUCKET, FIRST_PACKED_SIZE, run_job
from support.cluster import Cluster, wait_until
from support.objects import upload_objects, verify_objects
from support.s3 import KIB, MIB, RawRequest, connect_to_gateway, read_object
from support.storage import (
    Record,
    list_blocks,
    list_piece_files,
    list_records,
    run_fsck,
    stop_four_data_nodes,
    wait_until_evacuated,
    wait_until_settled,
)

ONE_EVENT_LOOP = "[gateway]\nthreads = 1\n"


def start_cluster(create_cluster, settings: str = ONE_EVENT_LOOP, **topology: Any) -> Cluster:
    shape = {"rack_count": 5, "nodes_per_rack": 3} | topology
    cluster: Cluster = create_cluster(settings=settings, **shape)
    cluster.create_s3_client().create_bucket(Bucket=BUCKET)
    return cluster


def list_open_blocks(cluster: Cluster) -> list[Record]:
    return [block for block in list_blocks(cluster) if block["open"]]


def draw_photo_sizes(total_bytes: int) -> list[int]:
    generator = random.Random(1)
    classes = [(KIB, 32 * KIB), (32 * KIB, 512 * KIB), (MIB, 16 * MIB)]
    sizes: list[int] = []
    while sum(sizes) < total_bytes:
        ((low, high),) = generator.choices(classes, [0.6, 0.39, 0.01])
        sizes.append(round(low * math.pow(high / low, generator.random())))
    return sizes


def test_200_mib_of_photos_end_under_1_6_times_their_size(create_cluster) -> None:
    cluster = start_cluster(create_cluster, settings="", rack_count=6, nodes_per_rack=4)
    s3 = cluster.create_s3_client()
    objects = upload_objects(s3, BUCKET, draw_photo_sizes(200 * MIB))
    run_job(cluster)
    assert list_open_blocks(cluster) == []
    allocated_bytes = sum(512 * path.stat().st_blocks for path in list_piece_files(cluster))
    assert allocated_bytes < 1.6 * sum(map(len, objects.values()))
    assert run_fsck(cluster)["ok"]
    stop_four_data_nodes(cluster)
    verify_objects(s3, BUCKET, objects)


def test_blocks_are_equal_list_their_objects_and_belong_to_one_bucket(create_cluster) -> None:
    cluster = start_cluster(create_cluster)
    s3 = cluster.create_s3_client()
    s3.create_bucket(Bucket="other")
    objects = {name: upload_objects(s3, name, [5000] * 40) for name in (BUCKET, "other")}
    blocks = {block["id"]: block for block in list_blocks(cluster)}
    full_lengths = [block["length"] for block in blocks.values() if not block["open"]]
    assert len(blocks) == 8 and full_lengths == [FIRST_PACKED_SIZE] * 6
    for record in list_records(cluster, "object"):
        bucket, key = record["bucket"], record["key"]
        for extent in record["extents"]:
            block = blocks[extent["block"]]
            _, payload = read_payload(Path(block["copies"][0]["file"]), extent["offset"])
            header = payload[-extent["header_length"] :]
            assert block["bucket"] == bucket and f"{bucket}{key}".encode() in header
            assert hashlib.md5(objects[bucket][key]).digest() in header

    for bucket, contents in objects.items():
        verify_objects(s3, bucket, contents)
        s3.delete_objects(Bucket=bucket, Delete={"Objects": [{"Key": key} for key in contents]})
    wait_until(lambda: not list_piece_files(cluster), "the disks to be empty")
    verify_objects(s3, BUCKET, upload_objects(s3, BUCKET, [5000]))


def test_open_block_survives_crashes_and_is_repaired(create_cluster) -> None:
    cluster = start_cluster(create_cluster, ONE_EVENT_LOOP + '[maintenance]\nrepair_delay = "1s"')
    objects = upload_objects(cluster.create_s3_client(), BUCKET, [1000] * 10)
    cluster.stop()
    cluster.start()
    (block,) = list_open_blocks(cluster)
    first, second, last = (copy["node"] for copy in block["copies"])
    cluster.stop(first, second)
    verify_objects(cluster.create_s3_client(), BUCKET, objects)
    wait_until_evacuated(cluster, {first, second})
    assert list_open_blocks(cluster) == []
    cluster.stop(last)
    verify_objects(cluster.create_s3_client(), BUCKET, objects)


@pytest.mark.parametrize("fault", [Cluster.stop, Cluster.pause])
def test_writer_leaves_a_block_whose_replica_fails(create_cluster, fault) -> None:
    cluster = start_cluster(create_cluster)
    s3 = cluster.create_s3_client()
    objects = upload_objects(s3, BUCKET, [1000] * 5)
    (old_block,) = list_open_blocks(cluster)
    failed_node = old_block["copies"][0]["node"]
    fault(cluster, failed_node)
    objects |= upload_objects(s3, BUCKET, [1000] * 5, prefix="later-")
    # The block of a paused node stays open until that node counts as dead.
    wait_until(lambda: len(list_open_blocks(cluster)) == 1, "the old block is sealed")
    (new_block,) = list_open_blocks(cluster)
    assert failed_node not in [copy["node"] for copy in new_block["copies"]]
    assert old_block | {"open": False} in list_blocks(cluster)
    verify_objects(s3, BUCKET, objects)

    # Two files hold bytes past the block's length, which neither fsck nor archival minds.
    cluster.stop(failed_node)
    cluster.start()
    objects |= upload_objects(s3, BUCKET, [FIRST_PACKED_SIZE] * 8, prefix="dedicated-")
    wait_until_settled(cluster)
    assert run_fsck(cluster)["ok"]
    assert run_job(cluster)["archived_blocks"] == 10
    stop_four_data_nodes(cluster)
    verify_objects(s3, BUCKET, objects)


def test_jobs_seal_blocks_under_a_writer_and_a_forecast_does_not(create_cluster) -> None:
    cluster = start_cluster(create_cluster)
    s3 = cluster.create_s3_client()
    objects = upload_objects(s3, BUCKET, [20_000] * 40)
    forecast = cluster.run_json("archive", "plan", "--older-than", "0s")
    assert forecast["selected_blocks"] == len(list_blocks(cluster))
    assert len(list_open_blocks(cluster)) == 1
    with ThreadPoolExecutor(1) as pool:
        jobs = pool.submit(lambda: [run_job(cluster) for _ in range(3)])
        for index in itertools.takewhile(lambda _: not jobs.done(), itertools.count()):
            objects |= upload_objects(s3, BUCKET, [3000] * 8, prefix=f"{index}-")
    assert [job["failed_attempts"] for job in jobs.result()] == [0] * 3
    verify_objects(s3, BUCKET, objects)
    assert run_fsck(cluster)["ok"]


def test_prefix_selects_the_blocks_that_hold_its_objects(create_cluster) -> None:
    cluster = start_cluster(create_cluster)
    s3 = cluster.create_s3_client()
    for prefix, count in (("a/", 30), ("b/", 60), ("c/", 30)):
        upload_objects(s3, BUCKET, [10_000] * count, prefix=prefix)
    # The 60 objects start in the fifth block and end in the 14th.
    assert run_job(cluster, "--bucket", BUCKET, "--prefix", "b/")["archived_blocks"] == 10
    entries = s3.list_objects_v2(Bucket=BUCKET)["Contents"]
    archived_keys = [entry["Key"] for entry in entries if entry["StorageClass"] == "STANDARD_IA"]
    assert sum(key.startswith("b/") for key in archived_keys) == 60
    assert len(archived_keys) <= 60 + 6


def test_stripe_list_names_objects_of_several_blocks(create_cluster, tmp_path: Path) -> None:
    cluster = start_cluster(create_cluster)
    s3 = cluster.create_s3_client()
    objects = upload_objects(s3, BUCKET, [2 * MIB] * 10)
    (tmp_path / "stripes").write_text(" ".join(objects))
    job = run_job(cluster, "--bucket", BUCKET, "--stripes-from", tmp_path / "stripes")
    assert job["archived_bytes"] == 20 * MIB
    verify_objects(s3, BUCKET, objects)


def test_slow_client_holds_no_open_block(create_cluster) -> None:
    cluster = start_cluster(create_cluster)
    s3 = cluster.create_s3_client()
    request = RawRequest(cluster, "PUT", f"/{BUCKET}/slow", {"Content-Length": "2000"})
    with connect_to_gateway(cluster) as connection:
        connection.sendall(request.header + b"a" * 1000)
        verify_objects(s3, BUCKET, upload_objects(s3, BUCKET, [1000] * 10))
        connection.sendall(b"b" * 1000)
        assert connection.makefile().readline() == "HTTP/1.1 200 OK\n"
    assert read_object(s3, BUCKET, "slow") == b"a" * 1000 + b"b" * 1000
    assert len(list_blocks(cluster)) == 1


def test_parts_of_an_upload_fill_blocks_of_their_own(create_cluster) -> None:
    cluster = start_cluster(create_cluster, settings="[gateway]\nthreads = 4")
    s3 = cluster.create_s3_client()
    upload_objects(s3, BUCKET, [1000])
    upload = {"Bucket": BUCKET, "Key": "video"}
    upload["UploadId"] = s3.create_multipart_upload(**upload)["UploadId"]
    with ThreadPoolExecutor(8) as pool:
        parts = [
            pool.submit(s3.upload_part, PartNumber=number, Body=b"x" * 5000, **upload)
            for number in range(1, 25)
        ]
    assert all(part.result()["ETag"] for part in parts)
    assert len(list_blocks(cluster)) == 1 + 2
    s3.abort_multipart_upload(**upload)
    assert [block["deleted_bytes"] for block in list_blocks(cluster)] == [0]


@pytest.mark.parametrize("role", ["gateway", "node", "meta", None])
def test_crash_during_appends_keeps_acknowledged_objects(create_cluster, role: str | None) -> None:
    cluster = start_cluster(create_cluster)
    s3 = cluster.create_s3_client()
    attempted: dict[str, bytes] = {}
    acknowledged: set[str] = set()
    is_stopped = threading.Event()

    def write_objects(seed: int) -> None:
        generator = random.Random(seed)
        while not is_stopped.is_set():
            key = generator.randbytes(8).hex()
            attempted[key] = generator.randbytes(generator.randint(1, 20_000))
            try:
                s3.put_object(Bucket=BUCKET, Key=key, Body=attempted[key])
                acknowledged.add(key)
            except (botocore.exceptions.BotoCoreError, botocore.exceptions.ClientError):
                is_stopped.wait(0.1)

    def wait_for_writes() -> None:
        expected_count = len(acknowledged) + 100
        wait_until(lambda: len(acknowledged) >= expected_count, "more acknowledged PUTs")

    with ThreadPoolExecutor(6) as pool:
        writers = pool.map(write_objects, range(6))
        try:
            for _ in range(2):
                wait_for_writes()
                cluster.stop(*(process["name"] for process in cluster.list_processes(role)))
                cluster.start()
            wait_for_writes()
        finally:
            is_stopped.set()
        list(writers)

    pages = s3.get_paginator("list_objects_v2").paginate(Bucket=BUCKET)
    objects = {key: attempted[key] for key in pages.search("Contents[].Key")}
    assert acknowledged <= set(objects)
    verify_objects(s3, BUCKET, objects)
    run_job(cluster)
    assert list_open_blocks(cluster) == []
    assert run_fsck(cluster)["ok"]
    stop_four_data_nodes(cluster)
    verify_objects(s3, BUCKET, objects)


def test_put_that_spans_two_blocks_after_the_open_one_was_deleted(create_cluster) -> None:
    s3 = start_cluster(create_cluster, rack_count=3, nodes_per_rack=1).create_s3_client()
    s3.put_object(Bucket=BUCKET, Key="deleted", Body=bytes(4097))
    s3.delete_object(Bucket=BUCKET, Key="deleted")
    # With its frame headers, it leaves the second block as full as the first was.
    verify_objects(s3, BUCKET, upload_objects(s3, BUCKET, [65_430]))
