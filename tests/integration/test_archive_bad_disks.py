"""Archival with corrupt or absent replicas, unwritable targets and nearly full disks."""

import os
import re
import shutil
from pathlib import Path

import pytest

from stripeline_lab.piece_file import read_payload
from support.archival import (
    BLOCK_SIZE,
    BUCKET,
    count_skipped_blocks,
    list_copy_files,
    run_job,
    upload_blocks,
    verify_archived_cluster,
)
from support.cluster import Cluster, wait_until
from support.objects import verify_objects
from support.storage import list_stripes

UNWRITABLE_NODES = {"r0n0", "r1n0", "r2n0", "r3n0", "r4n0"}


def find_replicas(cluster: Cluster, objects: dict[str, bytes]) -> dict[str, list[Path]]:
    """Returns the files of each object, recognized by their payload."""
    keys = {contents: key for key, contents in objects.items()}
    replicas: dict[str, list[Path]] = {key: [] for key in objects}
    for path in list_copy_files(cluster):
        replicas[keys[read_payload(path, None)[1]]].append(path)
    assert all(len(paths) == 3 for paths in replicas.values())
    return replicas


def flip_bit(path: Path) -> None:
    contents = bytearray(path.read_bytes())
    contents[BLOCK_SIZE // 2] ^= 1
    path.write_bytes(contents)


def truncate_file(path: Path) -> None:
    path.write_bytes(path.read_bytes()[: BLOCK_SIZE // 2])


@pytest.mark.parametrize("damage", [flip_bit, truncate_file, Path.unlink])
def test_only_intact_replicas_are_encoded_and_kept(cluster, damage) -> None:
    objects = upload_blocks(cluster, [BLOCK_SIZE] * 30)
    for paths in list(find_replicas(cluster, objects).values())[::3]:
        damage(paths[0])
        damage(paths[1])

    status = run_job(cluster)

    assert status["archived_blocks"] == 30 and status["failed_attempts"] > 0, status
    stripes = list_stripes(cluster)
    for piece in (piece for stripe in stripes for piece in stripe["pieces"][:10]):
        assert read_payload(Path(piece["file"]), None)[1] == objects[piece["key"]]
    verify_archived_cluster(cluster, objects)
    cluster.stop(*(piece["node"] for piece in stripes[0]["pieces"][:4]))
    verify_objects(cluster.create_s3_client(), BUCKET, objects)


def test_unreadable_block_is_reported_and_the_others_finish(cluster) -> None:
    objects = upload_blocks(cluster, [BLOCK_SIZE] * 31)
    lost_key = min(objects)
    lost_files = find_replicas(cluster, objects)[lost_key]
    for path in lost_files:
        flip_bit(path)

    status = run_job(cluster, "--stripe-policy", "sequential")

    assert (status["state"], status["archived_blocks"]) == ("done", 30)
    assert count_skipped_blocks(status) == {"no-live-replica": 1}
    assert "corrupt" in status["skipped"][0]["detail"]
    assert "reason=no-live-replica" in cluster.read_log(status["leader"])
    assert all(path.exists() for path in lost_files)
    del objects[lost_key]
    verify_objects(cluster.create_s3_client(), BUCKET, objects)


def list_incoming_paths(cluster: Cluster) -> list[Path]:
    return [
        Path(cluster.get_process(name)["data_directory"]) / "incoming" for name in UNWRITABLE_NODES
    ]


def test_attempt_with_an_unwritable_parity_target_is_repeated_elsewhere(
    cluster: Cluster, tmp_path: Path, request: pytest.FixtureRequest
) -> None:
    objects = upload_blocks(cluster, [BLOCK_SIZE] * 100)
    # A removed directory that is still open passes the node's checks, and takes no file.
    (tmp_path / "removed").mkdir()
    descriptor = os.open(tmp_path / "removed", os.O_DIRECTORY)
    request.addfinalizer(lambda: os.close(descriptor))
    (tmp_path / "removed").rmdir()
    cluster.pause(*UNWRITABLE_NODES)
    for incoming_path in list_incoming_paths(cluster):
        shutil.rmtree(incoming_path)
        incoming_path.symlink_to(f"/proc/{os.getpid()}/fd/{descriptor}")
    cluster.resume(*UNWRITABLE_NODES)

    status = run_job(cluster)

    assert status["archived_blocks"] == 100 and status["failed_attempts"] > 0, status
    parity_nodes = {
        piece["node"] for stripe in list_stripes(cluster) for piece in stripe["pieces"][10:]
    }
    assert not parity_nodes & UNWRITABLE_NODES
    verify_archived_cluster(cluster, objects)


@pytest.mark.parametrize("is_replaced_by_file", [False, True])
def test_job_finishes_while_nodes_recreate_their_incoming_directory(
    cluster: Cluster, is_replaced_by_file: bool
) -> None:
    objects = upload_blocks(cluster, [BLOCK_SIZE] * 100)
    cluster.pause(*UNWRITABLE_NODES)
    for incoming_path in list_incoming_paths(cluster):
        shutil.rmtree(incoming_path)
        if is_replaced_by_file:
            incoming_path.touch()
    cluster.resume(*UNWRITABLE_NODES)

    assert run_job(cluster)["archived_blocks"] == 100

    wait_until(lambda: all(map(Path.is_dir, list_incoming_paths(cluster))), "the directories")
    verify_archived_cluster(cluster, objects)


def limit_capacity(cluster: Cluster, used_fraction: float) -> None:
    """Restarts the cluster with each node's capacity set so that it is `used_fraction` full."""
    nodes = cluster.list_processes("node")
    cluster.stop()
    config = cluster.config_path.read_text()
    for node in nodes:
        files = Path(node["data_directory"]).glob("pieces/*/*")
        capacity = int(sum(path.stat().st_blocks * 512 for path in files) / used_fraction)
        config, count = re.subn(
            rf"^name = .{node['name']}.$", rf"\g<0>\ncapacity = {capacity}", config, flags=re.M
        )
        assert count == 1
    cluster.config_path.write_text(config)
    cluster.start()


def test_disks_that_are_95_percent_full_are_archived_stripe_by_stripe(create_cluster) -> None:
    cluster = create_cluster(pack_objects=False)
    objects = upload_blocks(cluster, [BLOCK_SIZE // 4] * 600)
    limit_capacity(cluster, 0.95)
    assert run_job(cluster)["archived_blocks"] == 600
    verify_archived_cluster(cluster, objects)
