"""One node's report of a shortened file does not replace a block that other nodes may hold."""

import os
import shutil
from collections.abc import Callable
from pathlib import Path

import pytest

from support.archival import BUCKET, upload_blocks
from support.backups import create_backup, restore_backup, wait_for_fsck_report
from support.cluster import Cluster, wait_until
from support.compaction import delete_sample, wait_for_compaction
from support.objects import verify_objects
from support.protobuf_wire import encode_message
from support.raw_rpc import call_meta, get_node_record
from support.restore import restore_metadata
from support.storage import flip_byte, list_blocks, wait_until_settled

OTHER_NODES = ("r1n0", "r2n0")
CHUNK_BYTES = 4096
TRAILER_FOOTER_BYTES = 28


def offer_false_replacement(cluster: Cluster, block_id: str, kept_runs: bytes, length: int) -> None:
    record = get_node_record(cluster, "r0n0")
    origin = {1: bytes.fromhex(block_id), 2: kept_runs}
    length += len(encode_message(origin)) + TRAILER_FOOTER_BYTES
    file = {1: os.urandom(16), 2: os.urandom(16), 5: length, 7: os.urandom(32)}
    request = {1: record.get(1, 0), 2: record[4], 3: file, 4: {1: 0, 2: origin}}
    code, response = call_meta(cluster, "r0n0", "OfferFilesRequest", request)
    assert (code, response.get(1)) == (0, None)


@pytest.mark.parametrize("fault", ["corruption", "restore"])
def test_false_offer_changes_nothing(start_cluster: Callable[..., Cluster], fault: str) -> None:
    cluster = start_cluster(pack_objects=False)
    objects = {"key": os.urandom(1 << 20)}
    cluster.create_s3_client().put_object(Bucket=BUCKET, Key="key", Body=objects["key"])
    block = list_blocks(cluster)[0]
    files = [Path(copy["file"]) for copy in block["copies"]]
    if fault == "restore":
        backup = create_backup(cluster)
        cluster.stop("r0n0", *OTHER_NODES)
        restore_backup(cluster, backup)
    else:
        cluster.stop("archiver0", "archiver1")  # They would salvage the block into other files.
        for index, path in enumerate(files):
            flip_byte(path, (1 + 2 * index) * block["length"] // 6)
        assert wait_for_fsck_report(cluster)["problem_counts"]["corrupt_copy"] == 3
    offer_false_replacement(cluster, block["id"], b"\x00\x01", 1)
    offer_false_replacement(cluster, block["id"], b"\x00\x80\x80\x40", 1 << 20)
    cluster.start("r0n0", *OTHER_NODES)
    wait_for_fsck_report(cluster)
    blocks = {entry["id"]: entry for entry in list_blocks(cluster)}
    assert {Path(copy["file"]) for copy in blocks[block["id"]]["copies"]} == set(files)
    assert all(map(Path.exists, files))
    verify_objects(cluster.create_s3_client(), BUCKET, objects)


@pytest.mark.parametrize("other_nodes", ["return", "are-lost", "are-corrupt"])
def test_single_shortened_file(start_cluster: Callable[..., Cluster], other_nodes: str) -> None:
    cluster = start_cluster(settings='[maintenance]\ncompaction_interval = "1s"')
    objects = upload_blocks(cluster, [3000] * 200)
    wait_until_settled(cluster)
    original_blocks = {block["id"]: block for block in list_blocks(cluster)}
    cluster.stop(*OTHER_NODES)
    for name in OTHER_NODES:
        shutil.copytree(cluster.directory / name, cluster.directory / f"{name}.old")
    backup = create_backup(cluster)
    cluster.start(*OTHER_NODES)
    remaining_objects = dict(objects)
    delete_sample(cluster, BUCKET, remaining_objects, 0.5)
    wait_for_compaction(cluster)
    wait_until_settled(cluster)
    replaced_ids = original_blocks.keys() - {block["id"] for block in list_blocks(cluster)}
    assert replaced_ids

    # Only r0n0 has the shortened files. The other nodes have the original ones.
    restore_metadata(cluster, backup)
    for name in OTHER_NODES:
        shutil.rmtree(cluster.directory / name)
        (cluster.directory / f"{name}.old").rename(cluster.directory / name)
    cluster.start("gateway0", "r0n0")
    if other_nodes == "are-corrupt":
        for block in map(original_blocks.__getitem__, replaced_ids):
            if block["length"] < 4 * CHUNK_BYTES:  # One object could span both corrupt chunks.
                continue
            copies = [copy for copy in block["copies"] if copy["node"] in OTHER_NODES]
            for index, copy in enumerate(copies):
                flip_byte(copy["file"], (1 + 2 * index) * block["length"] // 4)
        cluster.start(*OTHER_NODES)
    report = wait_for_fsck_report(cluster, "--force-unfreeze")
    assert report["deletes_frozen"] and report["problem_counts"]["unconfirmed_file"] > 0
    assert replaced_ids <= {block["id"] for block in list_blocks(cluster)}

    if other_nodes == "are-lost":
        for name in OTHER_NODES:
            cluster.run("drain", name, "--no-wait")
        assert "unconfirmed_file" not in wait_for_fsck_report(cluster)["problem_counts"]
        verify_objects(cluster.create_s3_client(), BUCKET, remaining_objects)
        return
    cluster.start(*OTHER_NODES)
    wait_until(lambda: wait_for_fsck_report(cluster)["node_count"] == 3, "all nodes are checked")
    verify_objects(cluster.create_s3_client(), BUCKET, objects)
