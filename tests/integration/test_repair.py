"""Repair and scrub after lost, wiped and rolled-back nodes and corrupt files."""

import os
import re
import shutil
from pathlib import Path

from stripeline_lab.piece_file import read_payload
from support.archival import get_job_status, upload_mixed_blocks, wait_for_stripes_in_flight
from support.cluster import Cluster, list_group_voters, wait_until
from support.meta_groups import get_id_group
from support.objects import upload_objects, verify_objects
from support.status_page import get_leader
from support.storage import (
    flip_byte,
    list_blocks,
    list_piece_files,
    list_stripes,
    run_fsck,
    wait_until_evacuated,
    wait_until_settled,
)

KIB = 1024
BUCKET = "media"
FAST_REPAIR = '[maintenance]\nrepair_delay = "1s"\nscrub_interval = "1000h"\n'


def load_cluster(cluster: Cluster, stripe_count: int, replicated_count: int) -> dict[str, bytes]:
    objects = upload_mixed_blocks(cluster, 10 * stripe_count, BUCKET, "cold-")
    if stripe_count:
        cluster.run("archive", "run", "--older-than", "0s")
        assert len(list_stripes(cluster)) == stripe_count
    return objects | upload_mixed_blocks(cluster, replicated_count, BUCKET, "hot-")


def assert_healthy(cluster: Cluster, objects: dict[str, bytes]) -> None:
    wait_until_settled(cluster)
    assert run_fsck(cluster, "--read-only")["problems"] == []
    verify_objects(cluster.create_s3_client(), BUCKET, objects)


def test_a_lost_rack_is_rebuilt_and_survives_the_loss_of_another(create_cluster) -> None:
    cluster = create_cluster(rack_count=7, nodes_per_rack=3, settings=FAST_REPAIR)
    objects = load_cluster(cluster, stripe_count=6, replicated_count=30)
    lost_nodes = {"r0n0", "r0n1", "r0n2"}
    cluster.stop(*lost_nodes)
    wait_until_evacuated(cluster, lost_nodes)
    assert run_fsck(cluster)["problem_counts"] == {"unchecked_node": 3}

    cluster.stop("r1n0", "r1n1", "r1n2", "r2n0")
    verify_objects(cluster.create_s3_client(), BUCKET, objects)

    cluster.start()
    assert_healthy(cluster, objects)
    # A repair that was running when the nodes returned may still leave a file to delete.
    wait_until(lambda: len(list_piece_files(cluster)) == 6 * 14 + 30 * 3, "only the blocks' files")


def test_a_metadata_group_that_is_down_stops_only_its_own_repair(create_cluster) -> None:
    settings = FAST_REPAIR.replace('"1s"', '"6s"')
    cluster = create_cluster(rack_count=4, nodes_per_rack=1, meta_group_count=2, settings=settings)
    objects = load_cluster(cluster, stripe_count=0, replicated_count=80)
    lost_ids = [
        block["id"]
        for block in list_blocks(cluster)
        if any(copy["node"] == "r0n0" for copy in block["copies"])
    ]
    assert set(map(get_id_group, lost_ids)) == {0, 1}
    leader = get_leader(cluster)

    cluster.stop("r0n0")
    wait_until(lambda: "Redundancy full" not in cluster.run("status").stdout, "a count of the loss")
    cluster.stop(*list_group_voters(1))
    wait_until(
        lambda: all(
            re.search(f"step=copy block_id={block_id} .*: OK", cluster.read_log(leader))
            for block_id in lost_ids
            if get_id_group(block_id) == 0
        ),
        "the repair of the root's blocks",
    )
    cluster.start("r0n0")
    wait_until(
        lambda: "Redundancy unknown: metadata group 1 is not" in cluster.run("status").stdout,
        "a status without damage that names the group",
    )
    status = cluster.run_json("status")
    assert status["redundancy"] is None and not status["ready"]
    assert [group["state"] for group in status["metadata_groups"]] == ["up", "down"]

    cluster.stop("r0n0")
    cluster.start(*list_group_voters(1))
    cluster.run("drain", "r0n0")
    wait_until(lambda: "Redundancy full" in cluster.run("status").stdout, "full redundancy")
    wait_until_evacuated(cluster, {"r0n0"})
    verify_objects(cluster.create_s3_client(), BUCKET, objects)


def test_wiped_and_rolled_back_nodes_are_repaired(create_cluster, tmp_path: Path) -> None:
    cluster = create_cluster(settings='[meta]\nquarantine = "0s"')
    s3 = cluster.create_s3_client()
    old_objects = upload_mixed_blocks(cluster, 60, "old")
    cluster.stop("r1n0")
    shutil.copytree(cluster.directory / "r1n0", tmp_path / "old_disk")
    cluster.start()
    for key in old_objects:
        s3.delete_object(Bucket="old", Key=key)
    objects = load_cluster(cluster, stripe_count=6, replicated_count=40)
    wait_until_settled(cluster)
    lost_files = list_piece_files(cluster, "r0n0") + list_piece_files(cluster, "r1n0")
    assert lost_files and list((tmp_path / "old_disk").glob("pieces/*/*"))

    cluster.stop("r0n0", "r1n0")
    shutil.rmtree(cluster.directory / "r0n0")
    cluster.run("disk", "replace", "r0n0")
    shutil.rmtree(cluster.directory / "r1n0")
    shutil.copytree(tmp_path / "old_disk", cluster.directory / "r1n0")
    cluster.start()

    assert_healthy(cluster, objects)
    wait_until(lambda: len(list_piece_files(cluster)) == 6 * 14 + 40 * 3, "only the blocks' files")


def test_scrub_finds_damage_that_nobody_reads(create_cluster) -> None:
    cluster = create_cluster(settings='[maintenance]\nscrub_interval = "2s"')
    objects = load_cluster(cluster, stripe_count=2, replicated_count=2)
    pieces = list_stripes(cluster)[0]["pieces"]
    replicas = next(block for block in list_blocks(cluster) if block["stripe"] is None)["copies"]
    damaged = [pieces[1], pieces[7], pieces[12], replicas[0]]
    os.truncate(pieces[1]["file"], 1000)
    os.unlink(pieces[7]["file"])
    flip_byte(pieces[12]["file"], 50 * KIB)
    flip_byte(replicas[0]["file"])

    def are_all_replaced() -> bool:
        files = {copy["file"] for block in list_blocks(cluster) for copy in block["copies"]}
        return all(copy["file"] not in files for copy in damaged)

    wait_until(are_all_replaced, "the scrub and the repair")
    assert_healthy(cluster, objects)


def test_any_file_error_is_repaired_and_stops_neither_start_nor_scrub(create_cluster) -> None:
    cluster = create_cluster(
        rack_count=4, nodes_per_rack=1, settings='[maintenance]\nscrub_interval = "2s"'
    )
    objects = load_cluster(cluster, stripe_count=0, replicated_count=20)
    cluster.stop("r0n0")
    paths = sorted(list_piece_files(cluster, "r0n0"))
    # A link to itself fails stat and open with ELOOP. It is the first file of the scrub.
    paths[0].unlink()
    paths[0].symlink_to(paths[0].name)
    flip_byte(paths[-1], 10 * KIB)
    cluster.start()
    wait_until(lambda: not paths[0].is_symlink() and not paths[-1].exists(), "both repairs")
    assert_healthy(cluster, objects)


def test_one_bad_copy_leads_to_the_repair_of_a_whole_corrupt_disk(create_cluster) -> None:
    cluster = create_cluster(rack_count=4, nodes_per_rack=1, settings=FAST_REPAIR)
    objects = load_cluster(cluster, stripe_count=0, replicated_count=200)
    first_file, *other_files = list_piece_files(cluster, "r0n0")
    for path in other_files:
        flip_byte(path)
    first_file.unlink()
    assert run_fsck(cluster, "--quick")["problem_counts"]["missing_copy"] == 1
    wait_until(lambda: not any(path.exists() for path in other_files), "the expedited scrub")
    assert_healthy(cluster, objects)


def test_every_piece_of_unequal_length_is_rebuilt_from_rebuilt_pieces(cluster: Cluster) -> None:
    objects = load_cluster(cluster, stripe_count=1, replicated_count=0)

    def read_payloads() -> list[bytes]:
        pieces = list_stripes(cluster)[0]["pieces"]
        return [read_payload(Path(piece["file"]), None)[1] for piece in pieces]

    expected_payloads = read_payloads()
    for indexes in ([0], [1, 10, 5, 13], [2, 3, 4], [6, 7, 8, 9], [11, 12]):
        pieces = list_stripes(cluster)[0]["pieces"]
        for index in indexes:
            os.unlink(pieces[index]["file"])
        # The scrub that an earlier round expedited may find a file first.
        run_fsck(cluster, "--quick")
        wait_until_settled(cluster)
        assert read_payloads() == expected_payloads
    assert_healthy(cluster, objects)


def test_a_corrupt_source_fails_one_rebuild_and_the_next_is_exact(create_cluster) -> None:
    cluster = create_cluster(settings=FAST_REPAIR)
    objects = load_cluster(cluster, stripe_count=1, replicated_count=0)
    pieces = list_stripes(cluster)[0]["pieces"]
    # With two pieces lost and two of the other twelve corrupt, only one set of ten sources works.
    for index in (0, 4):
        flip_byte(pieces[index]["file"], pieces[index]["length"] - 1)
    lost_nodes = {pieces[2]["node"], pieces[11]["node"]}
    cluster.stop(*lost_nodes)
    wait_until_evacuated(cluster, lost_nodes)
    cluster.start()
    run_fsck(cluster)
    assert_healthy(cluster, objects)


def test_the_most_endangered_blocks_are_repaired_first(create_cluster) -> None:
    cluster = create_cluster(rack_count=3, nodes_per_rack=2, settings=FAST_REPAIR)
    objects = load_cluster(cluster, stripe_count=0, replicated_count=200)
    cluster.stop("archiver0", "archiver1")
    blocks = list_blocks(cluster)
    for index, block in enumerate(blocks):
        for copy in block["copies"][: 2 if index % 10 == 0 else 1]:
            os.unlink(copy["file"])
    run_fsck(cluster, "--quick")
    cluster.start("archiver0")
    assert_healthy(cluster, objects)

    log = cluster.read_log("archiver0")
    margins = [int(margin) for margin in re.findall(r"step=copy .* loss_margin=(\d): OK", log)]
    assert sorted(margins) == [0] * 20 + [1] * 180
    # Repairs run eight at a time and end in any order.
    assert 0 not in margins[100:]


def test_a_node_that_returns_in_time_causes_no_repair(create_cluster) -> None:
    cluster = create_cluster(settings='[maintenance]\nrepair_delay = "1h"')
    objects = load_cluster(cluster, stripe_count=2, replicated_count=20)
    # An upload that began in a block that the job sealed leaves files to delete.
    wait_until(lambda: len(list_piece_files(cluster)) == 2 * 14 + 20 * 3, "only the blocks' files")
    expected_files = sorted(list_piece_files(cluster))
    cluster.stop("r0n0", "r3n1")

    def count_down_nodes() -> int:
        return sum(node["state"] == "down" for node in cluster.run_json("status")["nodes"])

    wait_until(lambda: count_down_nodes() == 2, "the nodes to be reported as down")
    cluster.start()
    assert_healthy(cluster, objects)
    assert sorted(list_piece_files(cluster)) == expected_files


def test_repair_proceeds_while_archival_saturates_its_share(create_cluster) -> None:
    settings = FAST_REPAIR + "[archive]\nlink_share = 0.01\nrepair_share = 0.5"
    cluster = create_cluster(uplink="40Mbit/s", settings=settings)
    s3 = cluster.create_s3_client()
    s3.create_bucket(Bucket=BUCKET)
    objects = upload_objects(s3, BUCKET, [256 * KIB] * 300)
    cluster.run("archive", "run", "--older-than", "0s", "--detach")
    wait_for_stripes_in_flight(cluster)
    cluster.stop("r2n2")
    wait_until_evacuated(cluster, {"r2n2"})

    def is_archival_share_full() -> bool:
        status = get_job_status(cluster)
        assert status["state"] == "running", "archival ended before it filled its share again"
        return bool(max(status["bottleneck_cap_uses"], default=0) > 0.7)

    wait_until(is_archival_share_full, "archival to fill its share after the repair")
    verify_objects(s3, BUCKET, objects)


def test_a_copy_is_cancelled_when_its_block_is_deleted(create_cluster) -> None:
    # At the repair share of this uplink, the copy would outlast the test's timeout.
    cluster = create_cluster(rack_count=4, nodes_per_rack=1, uplink="500kbit/s")
    s3 = cluster.create_s3_client()
    s3.create_bucket(Bucket=BUCKET)
    (key,) = upload_objects(s3, BUCKET, [8192 * KIB])
    list_piece_files(cluster)[0].unlink()
    run_fsck(cluster, "--quick")

    def list_unfinished_files() -> list[Path]:
        return list(cluster.directory.glob("*/incoming/*"))

    wait_until(list_unfinished_files, "the copy to start")
    s3.delete_object(Bucket=BUCKET, Key=key)
    wait_until(lambda: not list_unfinished_files(), "the copy to be cancelled")
    wait_until_settled(cluster)
    assert list_piece_files(cluster) == []


def test_repairs_do_not_queue_for_a_slow_rack(create_cluster) -> None:
    # One copy into r4 outlasts the test's timeout.
    settings = FAST_REPAIR + "[archive]\nlink_share = 0.5"  # A lower cap would be refused.
    cluster = create_cluster(
        rack_count=5, nodes_per_rack=1, uplink_overrides={"r4": "100kbit/s"}, settings=settings
    )
    s3 = cluster.create_s3_client()
    s3.create_bucket(Bucket=BUCKET)
    objects = upload_objects(s3, BUCKET, [1024 * KIB] * 60)

    def count_unrepaired_blocks() -> int:
        copies = [copy for block in list_blocks(cluster) for copy in block["copies"]]
        return sum(copy["node"] == "r0n0" for copy in copies)

    assert count_unrepaired_blocks() > 10
    cluster.stop("r0n0")
    wait_until(lambda: count_unrepaired_blocks() <= 1, "all repairs but the one that runs into r4")
    verify_objects(s3, BUCKET, objects)
