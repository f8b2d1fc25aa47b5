"""A directory of `disks` that a node creates is accessible to its owner only."""

import contextlib
import os
from collections.abc import Callable
from pathlib import Path

from support.archival import upload_blocks
from support.cluster import Cluster
from support.disks import get_disk_paths
from support.s3 import MIB


def test_created_disk_directory_is_private(
    tmp_path: Path, start_cluster: Callable[..., Cluster], cleanup: contextlib.ExitStack
) -> None:
    cleanup.callback(os.umask, os.umask(0o022))
    disks = get_disk_paths(tmp_path, ["r0n0"], 2)
    upload_blocks(start_cluster(node_disks=disks), [8 * MIB])
    assert [path.stat().st_mode & 0o077 for path in disks["r0n0"]] == [0, 0]
    entries = [entry for path in disks["r0n0"] for entry in path.iterdir()]
    assert [entry for entry in entries if entry.stat().st_mode & 0o077] == []
