"""A delete that a node has acknowledged survives a power loss."""

import subprocess
from collections.abc import Callable
from pathlib import Path

from support.archival import BUCKET, upload_blocks
from support.cluster import Cluster, wait_until
from support.disks import list_disk_files
from support.power_loss import cut_power, mount_image, requires_loop_devices
from support.s3 import delete_objects
from support.storage import wait_until_settled

NODE = "r0n0"


@requires_loop_devices
def test_deleted_files_stay_deleted(tmp_path: Path, start_cluster: Callable[..., Cluster]) -> None:
    image, mount_point = tmp_path / "disk.img", tmp_path / "mount"
    mount_point.mkdir()
    image.touch()
    subprocess.run(["mkfs.ext4", "-q", image, "256M"], check=True)
    disk = mount_point / "disk"
    with mount_image(image, mount_point):
        disk.mkdir()
        # No periodic commit of the journal hides a missing sync.
        subprocess.run(["mount", "-o", "remount,commit=600", mount_point], check=True)
        cluster = start_cluster(node_disks={NODE: [disk]})
        try:
            objects = upload_blocks(cluster, [100_000] * 20)
            assert list_disk_files(disk)
            delete_objects(cluster.create_s3_client(), BUCKET, objects)
            wait_until(lambda: not list_disk_files(disk), "the deletion of all files")
            wait_until_settled(cluster)
        finally:
            cluster.stop(NODE)
        cut_power(mount_point)
    with mount_image(image, mount_point):
        assert list_disk_files(disk) == []
