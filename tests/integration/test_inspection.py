"""The operator's commands: status, stripe, fsck and drain."""

import os
import shutil
from pathlib import Path

import pytest

from stripeline_lab.piece_file import read_payload
from support.cluster import Cluster, wait_until
from support.objects import upload_objects, verify_objects
from support.storage import (
    flip_byte,
    list_blocks,
    list_piece_files,
    list_stripes,
    run_fsck,
    wait_until_settled,
)

KIB = 1024
BUCKET = "media"
NO_SCRUB = '[maintenance]\nscrub_interval = "1000h"\n'


@pytest.fixture(scope="module")
def loaded(create_module_cluster) -> tuple[Cluster, dict[str, bytes]]:
    """Returns a cluster with four stripes and twenty replicated blocks, and its objects."""
    cluster = create_module_cluster(
        settings=NO_SCRUB + '[meta]\nquarantine = "0s"\n', pack_objects=False
    )
    s3 = cluster.create_s3_client()
    s3.create_bucket(Bucket=BUCKET)
    objects = upload_objects(s3, BUCKET, [64 * KIB] * 40, prefix="cold-")
    cluster.run("archive", "run", "--older-than", "0s")
    return cluster, objects | upload_objects(s3, BUCKET, [32 * KIB] * 20, prefix="hot-")


def get_node_state(cluster: Cluster, name: str) -> str:
    nodes = cluster.run_json("status")["nodes"]
    return next(str(node["state"]) for node in nodes if node["name"] == name)


def test_status_reports_processes_and_space(loaded) -> None:
    cluster, _ = loaded
    status = cluster.run_json("status")
    assert status["ready"]
    assert [node["state"] for node in status["nodes"]] == ["up"] * 24
    assert sum(process["leader"] for process in status["metas"]) == 1
    assert sum(process["leader"] for process in status["archivers"]) == 1
    space = status["space"]
    assert (space["object_count"], space["stripe_count"]) == (60, 4)
    assert space["live_copy_bytes"] == 4 * 14 * 64 * KIB + 20 * 3 * 32 * KIB
    assert "24 up" in cluster.run("status").stdout


def test_stripe_show_names_the_files_that_hold_the_objects(loaded) -> None:
    cluster, objects = loaded
    stripe = list_stripes(cluster)[0]
    assert cluster.run_json("stripe", "show", stripe["id"]) == stripe
    for piece in stripe["pieces"][:10]:
        assert read_payload(Path(piece["file"]), None)[1] == objects[piece["key"]]
    assert stripe["pieces"][13]["file"] in cluster.run("stripe", "show", stripe["id"]).stdout
    assert stripe["id"] in cluster.run("stripe", "list").stdout


@pytest.mark.parametrize(
    "arguments, cause",
    [
        (("stripe", "show", "0" * 32), "no committed stripe"),
        (("stripe", "show", "xyz"), "xyz"),
        (("drain", "r9n9"), "no registered node or rack named r9n9"),
        (("fsck", "--rate", "fast"), "fast"),
    ],
)
def test_bad_arguments_get_a_one_line_cause(loaded, arguments, cause) -> None:
    result = loaded[0].run(*arguments, check=False)
    assert result.returncode != 0
    assert cause in result.stderr and len(result.stderr.splitlines()) == 1


def test_fsck_finds_corrupt_missing_and_orphan_files_and_has_them_fixed(loaded) -> None:
    cluster, objects = loaded
    report = run_fsck(cluster)
    assert report["ok"] and report["copy_count"] == 4 * 14 + 20 * 3
    pieces = list_stripes(cluster)[0]["pieces"]
    flip_byte(pieces[10]["file"])
    os.unlink(pieces[3]["file"])
    orphan = Path(pieces[0]["file"]).with_name(Path(pieces[0]["file"]).parent.name + "ab" * 15)
    shutil.copy(pieces[0]["file"], orphan)

    expected_counts = {"corrupt_copy": 1, "missing_copy": 1, "orphan_file": 1}
    assert run_fsck(cluster, "--read-only")["problem_counts"] == expected_counts
    assert run_fsck(cluster, "--read-only", "--quick")["problem_counts"] == {
        "missing_copy": 1,
        "orphan_file": 1,
    }
    assert not run_fsck(cluster)["ok"]
    wait_until_settled(cluster)
    assert run_fsck(cluster)["ok"] and not orphan.exists()
    verify_objects(cluster.create_s3_client(), BUCKET, objects)


def test_drain_empties_a_running_node_and_a_dead_one(loaded) -> None:
    cluster, objects = loaded
    pieces = list_stripes(cluster)[0]["pieces"]
    running_node, dead_node = pieces[0]["node"], pieces[11]["node"]
    assert cluster.run_json("drain", running_node)["state"] == "drained"
    s3 = cluster.create_s3_client()
    objects = objects | upload_objects(s3, BUCKET, [KIB] * 100, prefix="after-drain-")
    assert list_piece_files(cluster, running_node) == []
    cluster.stop(running_node, dead_node)
    wait_until(lambda: get_node_state(cluster, dead_node) == "down", "the node to be down")
    assert cluster.run_json("drain", dead_node)["state"] == "drained"

    wait_until_settled(cluster)
    assert run_fsck(cluster)["ok"] and cluster.run_json("status")["ready"]
    verify_objects(cluster.create_s3_client(), BUCKET, objects)

    cluster.start()
    for node in (running_node, dead_node):
        cluster.run("drain", node, "--cancel")
        assert get_node_state(cluster, node) == "up"
    wait_until(lambda: not list_piece_files(cluster, dead_node), "the old files to be deleted")


def test_drain_says_why_it_cannot_finish_and_loses_nothing(create_cluster) -> None:
    cluster = create_cluster(rack_count=3, nodes_per_rack=1, pack_objects=False)
    s3 = cluster.create_s3_client()
    s3.create_bucket(Bucket=BUCKET)
    objects = upload_objects(s3, BUCKET, [KIB] * 3)
    result = cluster.run("drain", "r0n0", check=False)
    assert result.returncode != 0 and "the drain cannot progress" in result.stderr
    assert [len(block["copies"]) for block in list_blocks(cluster)] == [3, 3, 3]
    verify_objects(s3, BUCKET, objects)
