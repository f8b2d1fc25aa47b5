"""Reads and writes through the gateway while nodes are stalled, dead or corrupt."""

import collections
import random
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import pytest

from stripeline_lab.piece_file import read_payload
from support.archival import run_job, upload_blocks
from support.cluster import Cluster, wait_until
from support.objects import upload_objects, verify_objects
from support.s3 import (
    KIB,
    MIB,
    RawRequest,
    connect_to_gateway,
    create_bucket,
    expect_error,
    get_gateway_metric,
    read_object,
)
from support.storage import list_blocks, list_piece_files

PREFIX_BYTES = 16


def find_copies(cluster: Cluster) -> dict[bytes, dict[str, Path]]:
    """Maps the first bytes of each stored block to its files, by node name."""
    copies: dict[bytes, dict[str, Path]] = collections.defaultdict(dict)
    for node in cluster.list_processes("node"):
        for path in Path(node["data_directory"]).glob("pieces/*/*"):
            copies[read_payload(path, PREFIX_BYTES)[1]][node["name"]] = path
    return copies


def corrupt_file(path: Path, offset: int) -> None:
    with path.open("r+b") as file:
        file.seek(offset)
        file.write(b"corrupt")


def list_holders(cluster: Cluster, objects: dict[str, bytes]) -> list[list[str]]:
    copies = find_copies(cluster)
    return [sorted(copies[contents[:PREFIX_BYTES]]) for contents in objects.values()]


@pytest.mark.parametrize("placement, rack_count", [("three-rack", 3), ("two-rack", 2)])
def test_placement_depends_only_on_seed_and_name(create_cluster, placement, rack_count) -> None:
    cluster = create_cluster(
        settings=f'[cluster]\nplacement = "{placement}"\nplacement_seed = 7', pack_objects=False
    )
    s3 = cluster.create_s3_client()
    bucket = create_bucket(s3)
    holders = list_holders(cluster, upload_objects(s3, bucket, [KIB] * 40, seed=1))
    assert all(len(names) == 3 for names in holders)
    assert all(len({name.split("n")[0] for name in names}) == rack_count for names in holders)
    assert len(set(map(tuple, holders))) > 20
    cluster.stop("archiver0", "archiver1")
    assert list_holders(cluster, upload_objects(s3, bucket, [KIB] * 40, seed=2)) == holders


def test_reads_hedge_around_stalled_replicas(create_cluster) -> None:
    cluster = create_cluster(rack_count=3, nodes_per_rack=1)
    s3 = cluster.create_s3_client()
    bucket = create_bucket(s3)
    objects = upload_objects(s3, bucket, [64 * KIB] * 30 + [9 * MIB])
    cluster.pause("r0n0", "r1n0")
    verify_objects(s3, bucket, objects)
    assert get_gateway_metric(cluster, "hedged_reads_total") > 0


def test_slow_racks_share_a_read(create_cluster) -> None:
    cluster = create_cluster(rack_count=3, nodes_per_rack=1, uplink="5Mbit/s")
    s3 = cluster.create_s3_client()
    bucket = create_bucket(s3)
    objects = upload_objects(s3, bucket, [256 * KIB + 1] * 5)
    for key, contents in objects.items():
        assert read_object(s3, bucket, key, Range="bytes=1001-200001") == contents[1001:200002]
    assert get_gateway_metric(cluster, "split_reads_total") > 0
    cluster.stop("r0n0", "r1n0")
    verify_objects(s3, bucket, objects)


def test_read_combines_the_intact_ranges_of_corrupt_replicas(cluster: Cluster) -> None:
    s3 = cluster.create_s3_client()
    bucket = create_bucket(s3)
    objects = upload_objects(s3, bucket, [3 * MIB])
    (contents,) = objects.values()
    files = list(find_copies(cluster)[contents[:PREFIX_BYTES]].values())
    # Only the third replica has the first two slices intact, and it lacks the last one.
    for path, slice_indexes in zip(files, [(0, 1), (0, 1, 2), (2,)]):
        for index in slice_indexes:
            corrupt_file(path, index * MIB + MIB // 2)
    bad_copy_count = get_gateway_metric(cluster, "bad_copies_total")

    # By chance, a read can take each slice from an intact replica at the first attempt.
    def has_read_a_corrupt_slice() -> bool:
        verify_objects(s3, bucket, objects)
        return get_gateway_metric(cluster, "bad_copies_total") > bad_copy_count

    wait_until(has_read_a_corrupt_slice, "a read that meets a corrupt slice")


def test_reads_decode_around_four_unavailable_pieces(cluster: Cluster) -> None:
    s3 = cluster.create_s3_client()
    bucket = create_bucket(s3)
    generator = random.Random(1)
    objects = upload_objects(s3, bucket, [generator.randint(MIB, 2 * MIB) for _ in range(10)])
    cluster.run("archive", "run", "--older-than", "0s")
    cluster.stop("archiver0", "archiver1")
    copies = find_copies(cluster)
    longest_first = sorted(objects.values(), key=len, reverse=True)
    pieces = [copies[contents[:PREFIX_BYTES]].popitem() for contents in longest_first[:4]]
    cluster.pause(pieces[0][0])
    cluster.stop(pieces[1][0])
    corrupt_file(pieces[2][1], 5000)
    pieces[3][1].unlink()
    verify_objects(s3, bucket, objects)
    for key, contents in objects.items():
        first = generator.randrange(len(contents))
        assert read_object(s3, bucket, key, Range=f"bytes={first}-") == contents[first:]
    assert get_gateway_metric(cluster, "decoded_reads_total") >= 4


def test_download_in_progress_follows_its_blocks_into_stripes(create_cluster) -> None:
    cluster = create_cluster(settings='[cluster]\nmax_block_size = "4MiB"')
    s3 = cluster.create_s3_client()
    bucket = create_bucket(s3)
    ((key, contents),) = upload_objects(s3, bucket, [80 * MIB]).items()
    body = s3.get_object(Bucket=bucket, Key=key)["Body"]
    received = b""
    with ThreadPoolExecutor(1) as pool:
        job = pool.submit(cluster.run, "archive", "run", "--older-than", "0s")
        while not wait([job], timeout=0.5).done:
            received += body.read(256 * KIB)
        job.result()
    cluster.stop(*list_holders(cluster, {key: contents[15 * 4 * MIB :]})[0])
    assert received + body.read() == contents


@pytest.mark.parametrize("fault", [Cluster.stop, Cluster.pause])
def test_small_writes_replace_failed_nodes(create_cluster, fault) -> None:
    cluster = create_cluster(rack_count=5, nodes_per_rack=1)
    s3 = cluster.create_s3_client()
    bucket = create_bucket(s3)
    fault(cluster, "r0n0", "r1n0")
    objects = upload_objects(s3, bucket, [64 * KIB] * 20)
    assert list_holders(cluster, objects) == [["r2n0", "r3n0", "r4n0"]] * len(objects)
    verify_objects(s3, bucket, objects)


def test_large_write_survives_two_nodes_failing_mid_block(create_cluster) -> None:
    cluster = create_cluster(rack_count=5, nodes_per_rack=1, pack_objects=False)
    s3 = cluster.create_s3_client()
    bucket = create_bucket(s3)
    contents = random.Random(1).randbytes(20 * MIB + 1)
    request = RawRequest(cluster, "PUT", f"/{bucket}/key", {"Content-Length": str(len(contents))})

    def list_receivers() -> list[str]:
        paths = [path for path in list_piece_files(cluster) if path.stat().st_size > 10 * MIB]
        names = [path.parents[2].name for path in paths]
        return names if len(names) == 3 else []

    with connect_to_gateway(cluster) as connection:
        connection.sendall(request.header + contents[: 10 * MIB])
        stopped, paused, _ = wait_until(list_receivers, "three nodes receive the block")
        cluster.stop(stopped)
        cluster.pause(paused)
        connection.sendall(contents[10 * MIB :])
        assert connection.makefile().readline() == "HTTP/1.1 200 OK\n"
    (block,) = list_blocks(cluster)
    files = {copy["node"]: Path(copy["file"]) for copy in block["copies"]}
    assert len(files) == 3 and not {stopped, paused} & set(files)
    assert all(read_payload(path, None)[1] == contents for path in files.values())
    assert read_object(s3, bucket, "key") == contents


def test_write_is_refused_with_fewer_than_three_nodes(create_cluster) -> None:
    cluster = create_cluster(rack_count=3, nodes_per_rack=1)
    s3 = cluster.create_s3_client()
    bucket = create_bucket(s3)
    s3.put_object(Bucket=bucket, Key="key", Body=b"old")
    cluster.stop("r0n0")
    with expect_error("ServiceUnavailable"):
        s3.put_object(Bucket=bucket, Key="key", Body=b"new")
    assert read_object(s3, bucket, "key") == b"old"


def test_popular_archived_object_is_not_limited_to_its_disk(create_cluster) -> None:
    cluster = create_cluster()
    objects = upload_blocks(cluster, [MIB] * 10)
    run_job(cluster)
    key, body = next(iter(objects.items()))
    s3 = cluster.create_s3_client(read_timeout=10)
    for _ in range(40):
        assert read_object(s3, "cold", key) == body

    cluster.pause(*(node["name"] for node in cluster.list_processes("node")))

    assert read_object(s3, "cold", key, Range="bytes=12345-99999") == body[12345:100000]
