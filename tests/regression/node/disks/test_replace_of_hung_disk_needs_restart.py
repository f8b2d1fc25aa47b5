"""A disk that hung when its node started can be replaced without another restart."""

import contextlib
from collections.abc import Callable
from pathlib import Path

import pytest

from stripeline_lab.emulated_disk import EmulatedDisk
from support.archival import upload_blocks
from support.bind_mount import bind_mount
from support.cluster import Cluster, wait_until
from support.disks import get_disk_paths, get_disk_state, wait_for_disk_state
from support.monitoring import fetch_monitoring_page
from support.mounts import mount_tmpfs
from support.polling import poll_until

NODE = "r0n0"


@pytest.mark.parametrize("is_mounted_first", [True, False])
def test_replacement_enters_service(
    is_mounted_first: bool,
    tmp_path: Path,
    create_disk: Callable[..., EmulatedDisk],
    start_cluster: Callable[..., Cluster],
    cleanup: contextlib.ExitStack,
) -> None:
    disks = get_disk_paths(tmp_path, [NODE], 2)
    path = disks[NODE][1]
    path.mkdir()
    new_device = cleanup.enter_context(mount_tmpfs(tmp_path / "new", "size=256m,mode=0700"))
    old_device = create_disk("old")
    cleanup.callback(old_device.set_fault, "none")
    with bind_mount(old_device.mount_point, path):
        cluster = start_cluster(rack_count=4, node_disks=disks)
        cluster.run("disk", "add", NODE, disks[NODE][0])  # It is no mount point, unlike `path`.
        wait_for_disk_state(cluster, NODE, disks[NODE][0], "up")
        upload_blocks(cluster, [100_000] * 40)
        cluster.stop(NODE)
        old_device.set_fault("hang")
        cluster.start(NODE)
        wait_for_disk_state(cluster, NODE, path, "absent")
        if not is_mounted_first:
            cluster.run("disk", "replace", NODE, path)
            wait_until(
                lambda: b"is expected" in fetch_monitoring_page(cluster, NODE, "/health").body,
                "the node expects the new disk",
            )
    with bind_mount(new_device, path):
        if is_mounted_first:
            cluster.run("disk", "replace", NODE, path)
        assert poll_until(lambda: get_disk_state(cluster, NODE, path) == "up", 20)
