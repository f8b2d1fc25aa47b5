"""Compaction of packed blocks, with concurrent requests and with crashes."""

import random
import re
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from support import archival
from support.cluster import DEFAULT_META_GROUP_COUNT, Cluster, wait_until
from support.compaction import delete_sample, get_rewritten_bytes, wait_for_compaction
from support.objects import verify_objects
from support.s3 import KIB, MIB, delete_objects, read_object
from support.status_page import get_leader
from support.storage import get_space, list_blocks, list_piece_files, list_stripes, run_fsck

BUCKET = archival.BUCKET
PARITY_COUNT = 4
SETTINGS = '[maintenance]\ncompaction_interval = "200ms"\n'


def upload_photos(cluster: Cluster, count: int, prefix: str) -> dict[str, bytes]:
    generator = random.Random(prefix)
    sizes = [generator.randint(KIB, 20 * KIB) for _ in range(count)]
    return archival.upload_blocks(cluster, sizes, prefix=prefix)


def verify_cluster(cluster: Cluster, objects: dict[str, bytes]) -> None:
    """Checks the records, that no file is left over, and every object with one rack down."""
    assert run_fsck(cluster, "--read-only")["problems"] == []
    wait_until(
        lambda: len(list_piece_files(cluster))
        == sum(len(block["copies"]) for block in list_blocks(cluster)),
        "the deletion of the files that no block lists",
    )
    cluster.stop("r0n0", "r0n1", "r0n2", "r0n3")
    verify_objects(cluster.create_s3_client(), BUCKET, objects)


def test_requests_race_with_repeated_compaction(create_cluster) -> None:
    cluster = create_cluster(settings=SETTINGS)
    s3 = cluster.create_s3_client()
    objects = upload_photos(cluster, 800, "archived-")
    archival.run_job(cluster)
    objects |= upload_photos(cluster, 100, "replicated-")
    stable = {key: objects.pop(key) for key in sorted(objects)[::5]}
    is_finished = threading.Event()

    def run_client(seed: int) -> None:
        generator = random.Random(seed)
        copy = {"Bucket": BUCKET, "Key": f"copy-{seed}"}
        while not is_finished.is_set():
            key = generator.choice(list(stable))
            start = generator.randrange(len(stable[key]))
            assert read_object(s3, BUCKET, key, Range=f"bytes={start}-") == stable[key][start:]
            s3.copy_object(**copy, CopySource={"Bucket": BUCKET, "Key": key})
            assert read_object(s3, BUCKET, copy["Key"]) == stable[key]
        s3.delete_object(**copy)

    with ThreadPoolExecutor(3) as pool:
        clients = [pool.submit(run_client, seed) for seed in range(3)]
        try:
            for _ in range(3):
                expected_bytes = get_rewritten_bytes(cluster) + MIB
                for _ in range(10):
                    delete_sample(cluster, BUCKET, objects, 0.05)
                wait_until(lambda: get_rewritten_bytes(cluster) > expected_bytes, "compaction")
        finally:
            is_finished.set()
        for client in clients:
            client.result()

    wait_for_compaction(cluster)
    shortened = [block for block in list_blocks(cluster) if block["id"] != block["original_id"]]
    assert {block["stripe"] is None for block in shortened} == {False, True}
    archival.run_job(cluster, "--bucket", BUCKET, "--prefix", "replicated-")
    archival.run_job(cluster)
    wait_for_compaction(cluster)
    space = get_space(cluster)
    assert space["live_copy_bytes"] < 2.2 * space["object_bytes"]
    verify_cluster(cluster, objects | stable)


def test_overlapping_windows_replace_the_due_stripes(create_cluster) -> None:
    cluster = create_cluster(settings=SETTINGS, pack_objects=False)
    objects = archival.upload_blocks(cluster, [4 * KIB] * 1400)
    archival.run_job(cluster)
    assert len(list_stripes(cluster)) == 140
    delete_sample(cluster, BUCKET, objects, 0.4)
    wait_for_compaction(cluster)
    window_counts = re.findall(r"running_window_count=(\d+)", cluster.read_log(get_leader(cluster)))
    assert 2 <= max(map(int, window_counts)) <= 4
    stripes = list_stripes(cluster)
    due_stripes = [item for item in stripes if item["deleted_bytes"] >= 0.2 * item["data_bytes"]]
    assert sum(item["data_bytes"] - item["deleted_bytes"] for item in due_stripes) < 10 * 5 * KIB
    assert 80 <= len(stripes) < 100
    verify_cluster(cluster, objects)


def test_short_blocks_are_merged(create_cluster) -> None:
    cluster = create_cluster(settings=SETTINGS + "compaction_threshold = 0.6")
    s3 = cluster.create_s3_client()
    s3.create_bucket(Bucket=BUCKET)
    # One connection fills one block after the other, so every block keeps a third of its objects.
    objects = {f"{index:04d}": random.Random(index).randbytes(7000) for index in range(1120)}
    for key, body in objects.items():
        s3.put_object(Bucket=BUCKET, Key=key, Body=body)
    archival.run_job(cluster)
    old_stripe_count = len(list_stripes(cluster))
    kept = {key: body for key, body in objects.items() if int(key) % 3 == 0}
    delete_objects(s3, BUCKET, objects.keys() - kept.keys())
    wait_for_compaction(cluster)
    assert len(list_stripes(cluster)) < old_stripe_count
    assert get_space(cluster)["replicated_block_count"] < 10 * DEFAULT_META_GROUP_COUNT
    verify_cluster(cluster, kept)


def test_a_stalled_download_follows_its_blocks(create_cluster) -> None:
    cluster = create_cluster(settings=SETTINGS + 'max_deleted_age = "1ms"')
    s3 = cluster.create_s3_client()
    objects = archival.upload_blocks(cluster, [40 * MIB + 1000] * 2)
    archival.run_job(cluster)
    kept_key, deleted_key = objects
    body = s3.get_object(Bucket=BUCKET, Key=kept_key)["Body"]
    prefix = body.read(KIB)
    s3.delete_object(Bucket=BUCKET, Key=deleted_key)
    wait_for_compaction(cluster)
    assert get_rewritten_bytes(cluster) > 0
    assert prefix + body.read() == objects[kept_key]


def test_max_deleted_age_removes_the_bytes_of_one_object(create_cluster) -> None:
    cluster = create_cluster(settings=SETTINGS + 'max_deleted_age = "2s"')
    objects = upload_photos(cluster, 300, "photo-")
    archival.run_job(cluster)
    key = "photo-00100"
    body = objects.pop(key)

    def is_on_disk() -> bool:
        # A checksum may interrupt one of the two samples in a file.
        contents = b"".join(path.read_bytes() for path in list_piece_files(cluster))
        return body[:32] in contents or body[100:132] in contents

    wait_for_compaction(cluster)
    assert is_on_disk()
    delete_objects(cluster.create_s3_client(), BUCKET, [key])
    wait_until(
        lambda: not any(block["deleted_bytes"] for block in list_blocks(cluster)), "compaction"
    )
    wait_for_compaction(cluster)
    assert not is_on_disk()
    verify_cluster(cluster, objects)


@pytest.mark.parametrize("role", ["archiver", "node", "meta"])
def test_crashes_during_compaction(create_cluster, role: str) -> None:
    slow_repair = f"[archive]\nrepair_share = {archival.get_share(500e3)}\n"
    cluster = create_cluster(settings=SETTINGS + slow_repair)
    objects = upload_photos(cluster, 600, "photo-")
    archival.run_job(cluster)
    wait_until(lambda: get_space(cluster)["pending_copy_count"] == 0, "unused writes to be aborted")
    old_stripe_ids = {stripe["id"] for stripe in list_stripes(cluster)}
    for _ in range(2):
        names = [process["name"] for process in cluster.list_processes(role)]
        targets = [get_leader(cluster)] if role == "archiver" else names
        delete_sample(cluster, BUCKET, objects, 0.3)
        wait_until(lambda: get_space(cluster)["pending_copy_count"] >= 14, "an open attempt")
        cluster.stop(*targets)
        cluster.start()
        verify_objects(cluster.create_s3_client(), BUCKET, objects)

    def are_old_stripes_replaced() -> bool:
        """Fewer than ten blocks form no new stripe, so theirs stays until half of it is deleted."""
        stripes = [stripe for stripe in list_stripes(cluster) if stripe["id"] in old_stripe_ids]
        live_block_count = sum(
            block["stripe"] in old_stripe_ids and block["deleted_bytes"] < block["length"]
            for block in list_blocks(cluster)
        )
        return not stripes or (
            len(stripes) == 1
            and live_block_count - PARITY_COUNT < 10
            and 2 * stripes[0]["deleted_bytes"] < stripes[0]["data_bytes"]
        )

    wait_until(are_old_stripes_replaced, "every stripe to be replaced")
    wait_for_compaction(cluster)
    verify_cluster(cluster, objects)
