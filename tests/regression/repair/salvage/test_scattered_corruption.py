"""Copies with corrupt chunks at different offsets still hold every byte between them."""

import os
from collections.abc import Callable, Iterable

import pytest

from support.archival import BUCKET, run_job, upload_blocks
from support.cluster import Cluster, wait_until
from support.objects import verify_objects
from support.polling import poll_until
from support.storage import (
    Record,
    flip_byte,
    get_space,
    list_blocks,
    list_stripes,
    run_fsck,
    wait_until_settled,
)

CELL_BYTES = 4096 + 12  # A chunk and its checksums in a piece file.


def corrupt_chunks(copy: Record, chunk_indexes: Iterable[int]) -> None:
    for index in chunk_indexes:
        flip_byte(copy["file"], index * CELL_BYTES + 100)


def expect_full_repair(cluster: Cluster, objects: dict[str, bytes]) -> None:
    # A copy that fsck reports has its other chunks intact, so nothing is unreadable.
    assert not any(kind.startswith("unreadable") for kind in run_fsck(cluster)["problem_counts"])
    wait_until_settled(cluster)
    assert run_fsck(cluster)["problem_counts"] == {}
    verify_objects(cluster.create_s3_client(), BUCKET, objects)


@pytest.mark.parametrize("is_striped", [False, True])
def test_get_combines_intact_chunks(
    start_cluster: Callable[..., Cluster], is_striped: bool
) -> None:
    cluster = start_cluster(rack_count=5, nodes_per_rack=3 if is_striped else 1, pack_objects=False)
    objects = upload_blocks(cluster, [200_000] * 20)
    if is_striped:
        run_job(cluster)
    copies = (
        list_stripes(cluster)[0]["pieces"][:5] if is_striped else list_blocks(cluster)[0]["copies"]
    )
    for index, copy in enumerate(copies):
        flip_byte(copy["file"], 10_000 * (index + 1))
    verify_objects(cluster.create_s3_client(), BUCKET, objects)


def test_repair_combines_intact_chunks(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(rack_count=5, pack_objects=False)
    upload_blocks(cluster, [200_000])
    for index, copy in enumerate(list_blocks(cluster)[0]["copies"]):
        flip_byte(copy["file"], 30_000 * (index + 1))
    run_fsck(cluster)
    assert poll_until(lambda: get_space(cluster)["damaged_copy_count"] == 0, 15)


@pytest.mark.parametrize("rack_count", [3, 5])
def test_repair_combines_densely_damaged_replicas(
    start_cluster: Callable[..., Cluster], rack_count: int
) -> None:
    """Each of the 1,465 chunks is intact in one replica only. Three nodes leave no spare one."""
    cluster = start_cluster(rack_count=rack_count, pack_objects=False)
    objects = upload_blocks(cluster, [6_000_000])
    for index, copy in enumerate(list_blocks(cluster)[0]["copies"]):
        corrupt_chunks(copy, (chunk for chunk in range(1465) if chunk % 3 != index))
    expect_full_repair(cluster, objects)


def test_repair_decodes_each_offset_from_other_pieces(
    start_cluster: Callable[..., Cluster],
) -> None:
    """All 14 pieces are damaged, four at each offset, and the first is also truncated."""
    cluster = start_cluster(rack_count=5, nodes_per_rack=3, pack_objects=False)
    objects = upload_blocks(cluster, [200_000 + 1001 * index for index in range(20)])
    run_job(cluster)
    wait_until_settled(cluster)
    pieces = list_stripes(cluster)[0]["pieces"]
    for index, piece in enumerate(pieces):
        corrupt_chunks(piece, (chunk for chunk in range(28) if (chunk + index) % 14 < 4))
    os.truncate(pieces[0]["file"], 30 * CELL_BYTES)
    expect_full_repair(cluster, objects)


def test_damaged_copies_are_kept_while_a_chunk_is_lost(
    start_cluster: Callable[..., Cluster],
) -> None:
    cluster = start_cluster(rack_count=5, pack_objects=False)
    objects = upload_blocks(cluster, [200_000])
    copies = list_blocks(cluster)[0]["copies"]
    for index, copy in enumerate(copies):
        corrupt_chunks(copy, [index, 7])
    run_fsck(cluster)
    message = f"too few copies are intact at offset={7 * 4096}"
    archivers = [process["name"] for process in cluster.list_processes("archiver")]
    wait_until(lambda: any(message in cluster.read_log(name) for name in archivers), message)
    assert run_fsck(cluster)["problem_counts"]["unreadable_block"] == 1
    corrupt_chunks(copies[1], [7])  # Restores the byte.
    expect_full_repair(cluster, objects)
