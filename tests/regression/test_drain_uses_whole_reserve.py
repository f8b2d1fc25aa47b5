"""A drain leaves half of the reserve of a file system that also holds other files."""

import contextlib
import shutil
import time
from collections.abc import Callable
from pathlib import Path

import pytest

from support.archival import upload_blocks
from support.cluster import Cluster
from support.mounts import mount_tmpfs
from support.polling import poll_until
from support.s3 import MIB


@pytest.mark.xfail(strict=False, reason="repair estimates the reserve without the other files")
def test_half_of_the_reserve_stays(
    cleanup: contextlib.ExitStack, start_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    disk = cleanup.enter_context(mount_tmpfs(tmp_path / "disk", "size=100m"))
    cluster = start_cluster(
        rack_count=4,
        pack_objects=False,
        node_disks={"r3n0": [disk]},
        settings="[maintenance]\nrebalance_threshold = 0",
    )
    (disk / "other-file").write_bytes(bytes(shutil.disk_usage(disk).free - 11 * MIB))
    time.sleep(3)  # The node reports its space.
    upload_blocks(cluster, [MIB // 4] * 80)
    cluster.run("drain", "r0n0", "--no-wait")
    assert not poll_until(lambda: shutil.disk_usage(disk).free < 4 * MIB, 15)
