"""Repair finds room on disks whose `capacity` is far above the size of their file systems."""

import contextlib
from collections.abc import Callable
from pathlib import Path

from support.archival import upload_blocks
from support.cluster import Cluster
from support.mounts import mount_tmpfs
from support.storage import wait_until_evacuated


def test_repair_uses_small_file_systems(
    tmp_path: Path, cleanup: contextlib.ExitStack, start_cluster: Callable[..., Cluster]
) -> None:
    disks = {
        node: [cleanup.enter_context(mount_tmpfs(tmp_path / node, "size=1g"))]
        for node in (f"r{rack}n0" for rack in range(4))
    }
    cluster = start_cluster(
        rack_count=4,
        pack_objects=False,
        node_disks=disks,
        node_settings='capacity = "100GiB"',
        settings='[maintenance]\nrepair_delay = "2s"',
    )
    upload_blocks(cluster, [20_000] * 30)
    cluster.stop("r0n0")
    wait_until_evacuated(cluster, {"r0n0"})
