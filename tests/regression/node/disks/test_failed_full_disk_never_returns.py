"""A failed disk returns to service once it works, although its file system is full."""

import contextlib
import subprocess
from collections.abc import Callable
from pathlib import Path

from support.cluster import Cluster
from support.disks import get_disk_paths, get_disk_state, wait_for_disk_state
from support.mounts import mount_tmpfs
from support.polling import poll_until

NODE = "r0n0"


def test_full_disk_returns(
    tmp_path: Path, start_cluster: Callable[..., Cluster], cleanup: contextlib.ExitStack
) -> None:
    disks = get_disk_paths(tmp_path, [NODE], 2)
    for path in disks[NODE]:
        cleanup.enter_context(mount_tmpfs(path, "size=32m,mode=0700"))
    path = disks[NODE][0]
    cluster = start_cluster(rack_count=4, node_disks=disks)

    (path / "probe").mkdir()  # Keeps the failed disk out of service until it is full.
    # A file in place of this directory fails the disk, and opening the disk removes it.
    (path / "incoming").rmdir()
    (path / "incoming").touch()
    wait_for_disk_state(cluster, NODE, path, "failed")
    filling = subprocess.run(["cp", "/dev/zero", path / "other"], capture_output=True)
    assert b"No space left" in filling.stderr
    (path / "probe").rmdir()
    assert poll_until(lambda: get_disk_state(cluster, NODE, path) == "up", 20)
