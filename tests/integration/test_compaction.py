"""Deletes and overwrites of data that is, or is being, archived."""

import random
from concurrent.futures import ThreadPoolExecutor

from support import archival
from support.cluster import wait_until
from support.compaction import count_slot_reuses, delete_sample, wait_for_compaction
from support.objects import upload_objects, verify_objects
from support.s3 import delete_objects
from support.storage import get_space, list_piece_files, list_stripes, run_fsck, wait_until_settled

KIB = 1024
BUCKET = "media"
FAST_COMPACTION = '[maintenance]\ncompaction_interval = "1s"\n'


def test_space_of_deleted_archived_objects_comes_back(create_cluster) -> None:
    cluster = create_cluster(settings=FAST_COMPACTION)
    s3 = cluster.create_s3_client()
    s3.create_bucket(Bucket=BUCKET)
    objects = upload_objects(s3, BUCKET, [64 * KIB] * 70)
    cluster.run("archive", "run", "--older-than", "0s")
    stripes = list_stripes(cluster)
    deleted_keys = [
        piece["key"]
        for stripe, deleted_count in zip(stripes, (10, 8, 8, 8, 8, 8, 1), strict=True)
        for piece in stripe["pieces"][:deleted_count]
    ]
    delete_objects(s3, BUCKET, deleted_keys)
    objects = {key: body for key, body in objects.items() if key not in deleted_keys}

    # The ten remaining blocks of five stripes form a new one.
    wait_until(lambda: get_space(cluster)["stripe_count"] == 2, "compaction")
    wait_until_settled(cluster)
    assert get_space(cluster)["deleted_archived_bytes"] == 64 * KIB
    sparse_stripes = cluster.run_json("stripe", "list", "--with-deleted")["stripes"]
    assert [stripe["id"] for stripe in sparse_stripes] == [stripes[-1]["id"]]
    assert len(list_piece_files(cluster)) == 2 * 14
    assert run_fsck(cluster)["ok"]
    verify_objects(s3, BUCKET, objects)

    # The deleted block is still pinned: its stripe decodes around four other pieces.
    cluster.stop(*(piece["node"] for piece in stripes[-1]["pieces"][1:5]))
    verify_objects(s3, BUCKET, objects)


def test_slots_of_deleted_blocks_are_reused_without_copying_the_others(create_cluster) -> None:
    cluster = create_cluster(settings=FAST_COMPACTION, pack_objects=False)
    objects = archival.upload_blocks(cluster, [4 * KIB] * 500, BUCKET)
    archival.run_job(cluster)
    stripes = list_stripes(cluster)
    old_files = {piece["file"] for item in stripes for piece in item["pieces"]}
    deleted_keys = [item["pieces"][index % 10]["key"] for index, item in enumerate(stripes)]
    delete_objects(cluster.create_s3_client(), BUCKET, deleted_keys)
    objects = {key: body for key, body in objects.items() if key not in deleted_keys}
    wait_for_compaction(cluster)

    updated = [
        item
        for item in list_stripes(cluster)
        if sum(piece["file"] in old_files for piece in item["pieces"]) == 9
    ]
    assert count_slot_reuses(cluster) >= len(updated) >= 9
    assert {item["deleted_bytes"] for item in updated} == {0}
    assert get_space(cluster)["stripe_count"] < len(stripes)
    assert run_fsck(cluster)["ok"]
    cluster.stop(*(piece["node"] for piece in updated[0]["pieces"][:4]))
    verify_objects(cluster.create_s3_client(), BUCKET, objects)


def test_blocks_that_cannot_fill_a_stripe_are_replicated(create_cluster) -> None:
    cluster = create_cluster(settings=FAST_COMPACTION)
    objects = archival.upload_blocks(cluster, [64 * KIB] * 10, BUCKET)
    archival.run_job(cluster)
    delete_sample(cluster, BUCKET, objects, 0.8)
    wait_until(lambda: get_space(cluster)["stripe_count"] == 0, "compaction")
    wait_until_settled(cluster)
    assert len(list_piece_files(cluster)) == 2 * 3
    verify_objects(cluster.create_s3_client(), BUCKET, objects)


def test_an_attempt_survives_the_delete_and_overwrite_of_its_blocks(create_cluster) -> None:
    cluster = create_cluster(**archival.create_slow_topology(200e3))
    s3 = cluster.create_s3_client()
    objects = archival.upload_blocks(cluster, [512 * KIB] * 10, BUCKET)
    deleted_key, overwritten_key = sorted(objects)[:2]
    wait_until(lambda: get_space(cluster)["pending_copy_count"] == 0, "unused writes to be aborted")
    archival.start_job(cluster)
    wait_until(lambda: get_space(cluster)["pending_copy_count"] > 0, "the attempt to open")

    s3.delete_object(Bucket=BUCKET, Key=deleted_key)
    del objects[deleted_key]
    objects[overwritten_key] = b"overwritten"
    s3.put_object(Bucket=BUCKET, Key=overwritten_key, Body=objects[overwritten_key])

    status = archival.wait_for_job(cluster)
    assert (status["archived_blocks"], status["failed_attempts"]) == (10, 0)
    assert get_space(cluster)["deleted_archived_bytes"] == 2 * 512 * KIB
    assert run_fsck(cluster)["ok"]
    live_pieces = [piece for piece in list_stripes(cluster)[0]["pieces"] if piece.get("key")]
    cluster.stop(*(piece["node"] for piece in live_pieces[:4]))
    verify_objects(s3, BUCKET, objects)


def test_deletes_and_overwrites_race_with_archival(create_cluster) -> None:
    cluster = create_cluster(uplink="20Mbit/s", settings=FAST_COMPACTION)
    s3 = cluster.create_s3_client()
    s3.create_bucket(Bucket=BUCKET)
    objects = upload_objects(s3, BUCKET, [128 * KIB] * 400)
    generator = random.Random(1)
    changed_keys = generator.sample(sorted(objects), 200)

    with ThreadPoolExecutor(1) as pool:
        job = pool.submit(cluster.run, "archive", "run", "--older-than", "0s")
        wait_until(lambda: get_space(cluster)["stripe_count"], "the first stripe")
        for index, key in enumerate(changed_keys):
            if index % 2:
                objects[key] = generator.randbytes(128 * KIB)
                s3.put_object(Bucket=BUCKET, Key=key, Body=objects[key])
            else:
                s3.delete_object(Bucket=BUCKET, Key=key)
                del objects[key]
        job.result()

    verify_objects(s3, BUCKET, objects)
    listed = s3.list_objects_v2(Bucket=BUCKET)["Contents"]
    assert [entry["Key"] for entry in listed] == sorted(objects)
    assert run_fsck(cluster, "--read-only")["problems"] == []

    s3.delete_objects(Bucket=BUCKET, Delete={"Objects": [{"Key": key} for key in objects]})
    wait_until(lambda: not list_piece_files(cluster), "every file to be deleted")
    # The gateway aborts its unused pre-opened writes after a delay, which turns pending copies into
    # tombstones. Only a snapshot in which both counts are zero is final.
    wait_until(lambda: set(get_space(cluster).values()) == {0}, "every space counter to be zero")
