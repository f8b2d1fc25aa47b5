"""The scans of blocks that cannot be salvaged must not delay the repair of another block."""

import contextlib
import os
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from stripeline_lab.emulated_disk import EmulatedDisk
from stripeline_lab.scenario import DiskModel
from support.archival import BUCKET, upload_blocks
from support.cluster import Cluster, wait_until
from support.disks import NO_SCRUB_SETTINGS
from support.polling import poll_until
from support.raw_s3 import RawS3Client
from support.storage import get_space, list_blocks

LOST_BLOCK_COUNT = 8  # The concurrency limit of repair on three nodes.
BLOCK_BYTES = 8_000_000  # With one access per damaged chunk, a block's scans take 47 s or more.


def test_repair_proceeds_during_scans_of_lost_blocks(
    create_disk: Callable[..., EmulatedDisk], start_cluster: Callable[..., Cluster]
) -> None:
    model = DiskModel(access_s=0.008, bytes_per_s=150e6)
    disks = {node: create_disk(node, model) for node in ("r0n0", "r1n0", "r2n0")}
    for disk in disks.values():
        disk.set_delayed(False)
    cluster = start_cluster(
        pack_objects=False,
        settings=NO_SCRUB_SETTINGS,
        node_disks={node: [disk.mount_point / "data"] for node, disk in disks.items()},
    )
    *lost_keys, other_key = upload_blocks(cluster, [BLOCK_BYTES] * LOST_BLOCK_COUNT + [200_000])
    other_block, *lost_blocks = sorted(
        list_blocks(cluster), key=lambda block: os.path.getsize(block["copies"][0]["file"])
    )
    for block in lost_blocks:
        for copy in block["copies"]:
            with open(copy["file"], "r+b") as file:
                file.seek(10_000)
                file.write(bytes(BLOCK_BYTES - 10_000))
    for disk in disks.values():
        disk.set_delayed(True)

    def read_chunk(key: str) -> None:
        with contextlib.suppress(OSError):
            RawS3Client(cluster).send_request(
                "GET", f"/{BUCKET}/{key}", headers={"Range": "bytes=20000-20001"}
            )

    def report_lost_blocks() -> bool:
        with ThreadPoolExecutor(LOST_BLOCK_COUNT) as executor:
            list(executor.map(read_chunk, lost_keys))
        return bool(get_space(cluster)["damaged_copy_count"] == 3 * LOST_BLOCK_COUNT)

    wait_until(report_lost_blocks, "the reports of all damaged copies")
    deleted_files = {copy["file"] for copy in other_block["copies"][:2]}
    for path in deleted_files:
        os.unlink(path)

    def is_copy_replaced() -> bool:
        read_chunk(other_key)
        files = {copy["file"] for block in list_blocks(cluster) for copy in block["copies"]}
        return not deleted_files <= files

    assert poll_until(is_copy_replaced, 30)
