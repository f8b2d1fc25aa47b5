"""A directory of `disks` that a node creates is accessible to its owner only."""

import contextlib
import os
from collections.abc import Callable
from pathlib import Path

import pytest

from support.archival import upload_blocks
from support.cluster import Cluster
from support.disks import get_disk_paths
from support.s3 import MIB


@pytest.mark.xfail(strict=True, reason="a node creates the directories of `disks` with mode 0755")
def test_created_disk_directory_is_private(
    tmp_path: Path, start_cluster: Callable[..., Cluster], cleanup: contextlib.ExitStack
) -> None:
    cleanup.callback(os.umask, os.umask(0o022))
    disks = get_disk_paths(tmp_path, ["r0n0"], 2)
    upload_blocks(start_cluster(node_disks=disks), [8 * MIB])
    assert [path.stat().st_mode & 0o077 for path in disks["r0n0"]] == [0, 0]
