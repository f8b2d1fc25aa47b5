"""A node stores a block on a disk that has room for all of it, not only for its first append."""

import contextlib
import os
from collections.abc import Callable
from pathlib import Path

from support.archival import BUCKET
from support.cluster import Cluster
from support.mounts import mount_tmpfs
from support.raw_s3 import RawS3Client
from support.s3 import MIB

SMALL_DISK_COUNT = 11


def test_block_goes_to_disk_with_room(
    tmp_path: Path, cleanup: contextlib.ExitStack, start_cluster: Callable[..., Cluster]
) -> None:
    disks = {
        node: [
            cleanup.enter_context(mount_tmpfs(tmp_path / f"{node}d{index}", f"size={size_mib}m"))
            for index, size_mib in enumerate([400] + [70] * SMALL_DISK_COUNT)
        ]
        for node in ("r0n0", "r1n0", "r2n0")
    }
    cluster = start_cluster(node_disks=disks, pack_objects=False)
    body = os.urandom(64 * MIB)
    for index in range(2):
        RawS3Client(cluster).send_checked("PUT", f"/{BUCKET}/video-{index}", body)
    assert "disk is full" not in cluster.read_log("gateway0")
