"""A restore loses no object of the backup, wherever its bytes have moved since."""

import os
import random
import re
import shutil
from collections import Counter
from pathlib import Path

import pytest

from support import archival
from support.cluster import Cluster, wait_until
from support.compaction import count_slot_reuses, delete_sample, wait_for_compaction
from support.monitoring import wait_for_node_state
from support.objects import verify_objects
from support.restore import restore_metadata
from support.s3 import delete_objects
from support.storage import (
    list_blocks,
    list_stripes,
    run_fsck,
    wait_until_evacuated,
    wait_until_settled,
)

BUCKET = archival.BUCKET
SIZE = 20_000
SETTINGS = '[maintenance]\ncompaction_interval = "1s"\nrepair_delay = "2s"\n'


def finish_recovery(cluster: Cluster, objects: dict[str, bytes], deleted_keys: set[str]) -> None:
    """Unfreezes deletes and checks that `objects` end up fully protected, without garbage."""
    s3 = cluster.create_s3_client()
    report = run_fsck(cluster, "--force-unfreeze")
    assert not report["deletes_frozen"], report["problem_counts"]
    details = [entry["detail"] for entry in report["problems"] if entry["kind"].endswith("_object")]
    assert {re.findall('key="(.*)"', detail)[0] for detail in details} <= deleted_keys
    verify_objects(s3, BUCKET, objects)
    delete_objects(s3, BUCKET, deleted_keys)
    wait_until(lambda: run_fsck(cluster)["ok"], "repair and the deletion of the orphans")
    wait_until_settled(cluster)
    cluster.stop("r0n1", "r1n1")
    verify_objects(s3, BUCKET, objects)


def test_archival_drain_and_repair_after_the_backup(create_cluster, tmp_path: Path) -> None:
    cluster = create_cluster(settings=SETTINGS)
    objects = archival.upload_blocks(cluster, [SIZE] * 200)
    cluster.run("metadata", "backup", "--output", tmp_path / "backup")
    archival.run_job(cluster)
    cluster.run("drain", "r2n0")
    cluster.stop("r2n0", "r3n0")
    wait_until_evacuated(cluster, {"r3n0"})

    restore_metadata(cluster, tmp_path / "backup")
    names = [process["name"] for process in cluster.list_processes()]
    cluster.start(*(name for name in names if name not in ("r2n0", "r3n0")))
    report = run_fsck(cluster, "--force-unfreeze")
    assert report["deletes_frozen"] and "unfreeze_refused" in report["problem_counts"]
    cluster.run("drain", "r2n0", "--no-wait")
    cluster.run("drain", "r3n0", "--no-wait")
    finish_recovery(cluster, objects, set())


def test_deletes_and_compaction_after_the_backup(create_cluster, tmp_path: Path) -> None:
    cluster = create_cluster(settings=SETTINGS)
    objects = archival.upload_blocks(cluster, [SIZE] * 200)
    archival.run_job(cluster)
    objects |= archival.upload_blocks(cluster, [SIZE] * 100, prefix="replicated-")
    cluster.run("metadata", "backup", "--output", tmp_path / "backup")
    generator = random.Random(1)
    deleted_keys: set[str] = set()
    for fraction in (0.6, 0.5):
        archival.run_job(cluster)
        stripe_ids = {stripe["id"] for stripe in list_stripes(cluster)}
        keys = generator.sample(sorted(objects), int(fraction * len(objects)))
        delete_objects(cluster.create_s3_client(), BUCKET, keys)
        deleted_keys.update(keys)
        objects = {key: body for key, body in objects.items() if key not in deleted_keys}
        wait_until(
            lambda: 2 * len(stripe_ids & {stripe["id"] for stripe in list_stripes(cluster)})
            <= len(stripe_ids),
            "half of the stripes to be compacted",
        )
    archival.run_job(cluster)
    wait_until_settled(cluster)

    restore_metadata(cluster, tmp_path / "backup")
    cluster.start()
    finish_recovery(cluster, objects, deleted_keys)


def test_packed_blocks_that_were_open_or_shortened_in_the_backup(
    create_cluster, tmp_path: Path
) -> None:
    cluster = create_cluster(settings=SETTINGS)
    objects = archival.upload_blocks(cluster, [3000] * 600)
    archival.run_job(cluster)
    delete_sample(cluster, BUCKET, objects, 0.3)
    wait_for_compaction(cluster)
    objects |= archival.upload_blocks(cluster, [3000] * 100, prefix="replicated-")
    # Each bucket has its own open block, which then grows and has another history.
    histories = ("grown", "sealed", "archived", "compacted")
    in_open_blocks = {name: archival.upload_blocks(cluster, [3001], name) for name in histories}
    assert {block["bucket"] for block in list_blocks(cluster) if block["open"]} >= set(histories)
    cluster.run("metadata", "backup", "--output", tmp_path / "backup")

    for name in histories:
        sizes = [3000] * (1 if name == "grown" else 300)
        later_objects = archival.upload_blocks(cluster, sizes, name, prefix="later-")
    for name in ("archived", "compacted"):
        assert archival.run_job(cluster, "--bucket", name)["archived_blocks"] > 0
    delete_sample(cluster, "compacted", later_objects, 0.6)
    deleted_keys: set[str] = set()
    for _ in range(2):
        deleted_keys.update(delete_sample(cluster, BUCKET, objects, 0.4))
        wait_for_compaction(cluster)
    for index in range(4):
        cluster.run("drain", f"r5n{index}")

    restore_metadata(cluster, tmp_path / "backup")
    cluster.start()
    finish_recovery(cluster, objects, deleted_keys)
    for name, expected in in_open_blocks.items():
        expected |= archival.upload_blocks(cluster, [3000], name, prefix="after-restore-")
        verify_objects(cluster.create_s3_client(), name, expected)


@pytest.mark.parametrize(
    "history", ["archived", "repaired", "compacted", "reused", "large", "damaged"]
)
def test_two_nodes_die_before_the_restore(create_cluster, tmp_path: Path, history: str) -> None:
    cluster = create_cluster(pack_objects=history == "compacted", settings=SETTINGS)
    sizes = {"compacted": [3000] * 1500, "large": [5_000_001, 4_194_304, 70_000] * 10}
    sizes["damaged"] = [4096 * 3] * 200  # The manifest then has a chunk of its own.
    sizes["reused"] = [4096] * 500
    objects = archival.upload_blocks(cluster, sizes.get(history, range(1, 40_000, 200)))
    if history == "reused":
        archival.run_job(cluster)
    if history == "compacted":
        archival.run_job(cluster)
        objects |= archival.upload_blocks(cluster, [3000] * 305, prefix="replicated-")
    cluster.run("metadata", "backup", "--output", tmp_path / "backup")
    # The later stripes also hold blocks that the backup does not know.
    later_objects = archival.upload_blocks(cluster, [4096] * 100, prefix="later-")
    archival.run_job(cluster)
    deleted_keys: set[str] = set()
    for _ in range(2 if history == "compacted" else 0):
        deleted_keys.update(delete_sample(cluster, BUCKET, objects, 0.3))
        wait_for_compaction(cluster)
    while history == "reused" and count_slot_reuses(cluster) < 5:
        deleted_keys.update(delete_sample(cluster, BUCKET, objects, 0.1))
        wait_for_compaction(cluster)
    if history == "repaired":
        # Every parity is written again by repair, which must give it a manifest too.
        for index in range(10, 14):
            wait_until_settled(cluster)
            for stripe in list_stripes(cluster):
                Path(stripe["pieces"][index]["file"]).unlink()
            run_fsck(cluster)
    if history == "damaged":
        # An archiver of version 0.1.0 also leaves such files on upgraded nodes.
        parities = [piece for stripe in list_stripes(cluster) for piece in stripe["pieces"][10:]]
        for parity in parities:
            os.truncate(parity["file"], os.path.getsize(parity["file"]) - 100)
        problem_counts = run_fsck(cluster, "--read-only")["problem_counts"]
        assert problem_counts == {"missing_manifest": len(parities)}
        cluster.run("fsck")
    wait_until_settled(cluster)
    data_piece_counts = Counter(
        piece["node"]
        for stripe in list_stripes(cluster)
        for piece in stripe["pieces"][:10]
        if piece.get("key") not in later_objects
    )
    dead_nodes = [name for name, _ in data_piece_counts.most_common(2)]
    shares_dead_nodes = history == "compacted" and any(
        {copy["node"] for copy in block["copies"]} >= set(dead_nodes)
        for block in list_blocks(cluster)
    )

    restore_metadata(cluster, tmp_path / "backup")
    for name in dead_nodes:
        shutil.rmtree(cluster.directory / name)
    names = [process["name"] for process in cluster.list_processes()]
    cluster.start(*(name for name in names if name not in dead_nodes))
    report = run_fsck(cluster)
    assert report["deletes_frozen"] and report["rebuilt_block_count"] > 0, report
    if shares_dead_nodes:
        # The only file left of a compacted block is adopted once its other holders are drained.
        for name in dead_nodes:
            cluster.run("drain", name, "--no-wait")
        assert "unconfirmed_file" not in run_fsck(cluster)["problem_counts"]
    verify_objects(cluster.create_s3_client(), BUCKET, objects)
    for name in dead_nodes:
        cluster.run("drain", name, "--no-wait")
    finish_recovery(cluster, objects, deleted_keys)


def test_parities_stay_until_repair_has_made_replicas(create_cluster, tmp_path: Path) -> None:
    cluster = create_cluster(settings=SETTINGS)
    objects = archival.upload_blocks(cluster, [SIZE] * 100)
    cluster.run("metadata", "backup", "--output", tmp_path / "backup")
    archival.run_job(cluster)
    wait_until_settled(cluster)
    dead_nodes = [piece["node"] for piece in list_stripes(cluster)[0]["pieces"][:2]]

    restore_metadata(cluster, tmp_path / "backup")
    # Without an archiver nothing is repaired.
    names = [process["name"] for process in cluster.list_processes()]
    cluster.start(*(name for name in names if not name.startswith("archiver")))
    report = run_fsck(cluster, "--force-unfreeze")
    assert report["deletes_frozen"] and "unfreeze_refused" in report["problem_counts"]
    cluster.stop(*dead_nodes)
    cluster.start("archiver0")
    # Until then, fsck rightly refuses to unfreeze past a node that it could not check.
    wait_for_node_state(cluster, "down", *dead_nodes)
    for name in dead_nodes:
        cluster.run("drain", name, "--no-wait")
    wait_until(lambda: run_fsck(cluster)["rebuilt_block_count"], "the lost blocks to be rebuilt")
    finish_recovery(cluster, objects, set())


def test_files_on_nodes_added_after_the_backup(create_cluster, tmp_path: Path) -> None:
    cluster = create_cluster(rack_count=3, nodes_per_rack=1)
    objects = archival.upload_blocks(cluster, [SIZE] * 10)
    cluster.run("metadata", "backup", "--output", tmp_path / "backup")
    cluster.initialize(rack_count=6, nodes_per_rack=1)
    cluster.start()
    for name in ("r0n0", "r1n0", "r2n0"):
        cluster.run("drain", name)

    restore_metadata(cluster, tmp_path / "backup")
    # A gateway is not ready while only nodes that were drained since the backup run.
    cluster.start("archiver0", "r0n0", "r1n0", "r2n0")
    report = run_fsck(cluster, "--force-unfreeze")
    assert report["problem_counts"]["unreadable_object"] == len(objects)
    assert report["deletes_frozen"] and report["problem_counts"]["unchecked_node"] == 3
    cluster.start()
    wait_until(lambda: run_fsck(cluster)["ok"], "the files to be adopted")
    verify_objects(cluster.create_s3_client(), BUCKET, objects)


def test_a_stopped_node_that_the_backup_has_as_drained(create_cluster, tmp_path: Path) -> None:
    cluster = create_cluster(rack_count=6, nodes_per_rack=1)
    objects = archival.upload_blocks(cluster, [SIZE] * 10)
    first_nodes, second_nodes = ("r0n0", "r1n0", "r2n0"), ("r3n0", "r4n0", "r5n0")
    for name in first_nodes:
        cluster.run("drain", name)
    cluster.run("metadata", "backup", "--output", tmp_path / "backup")
    for name in first_nodes:
        cluster.run("drain", name, "--cancel")
    for name in second_nodes:
        cluster.run("drain", name)

    restore_metadata(cluster, tmp_path / "backup")
    cluster.start("archiver0", *second_nodes)
    report = run_fsck(cluster, "--force-unfreeze")
    assert report["deletes_frozen"] and "r0n0" in report["problems"][-1]["detail"]
    cluster.start()
    assert not run_fsck(cluster, "--force-unfreeze")["deletes_frozen"]
    verify_objects(cluster.create_s3_client(), BUCKET, objects)
