"""An empty mount point does not become the disk that was briefly mounted on it.

The disk returns and leaves again while the metadata service is paused.
"""

import contextlib
import time
from collections.abc import Callable
from pathlib import Path

from support.archival import upload_blocks
from support.bind_mount import bind_mount
from support.cluster import Cluster
from support.disks import get_disk_state, wait_for_disk_state
from support.metalog_cluster import VOTERS
from support.mounts import mount_tmpfs
from support.polling import poll_until

NODE = "r0n0"


def test_unmounted_disk_stays_out_of_service(
    tmp_path: Path, cleanup: contextlib.ExitStack, start_cluster: Callable[..., Cluster]
) -> None:
    device_path = cleanup.enter_context(mount_tmpfs(tmp_path / "device", "size=256m,mode=0700"))
    path = tmp_path / "disk"
    path.mkdir()
    with bind_mount(device_path, path):
        cluster = start_cluster(node_disks={NODE: [path]})
        upload_blocks(cluster, [100_000] * 40)
    wait_for_disk_state(cluster, NODE, path, "absent")
    time.sleep(5)  # Nothing shows when the node has closed the disk, or has found it again.

    cluster.pause(*VOTERS)
    with bind_mount(device_path, path):
        time.sleep(3)
    cluster.resume(*VOTERS)

    assert not poll_until(
        lambda: get_disk_state(cluster, NODE, path) == "up" and any(path.iterdir()), 15
    )
    assert get_disk_state(cluster, NODE, path) != "up"
