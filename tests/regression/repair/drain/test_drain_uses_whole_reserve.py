"""A drain leaves half of the reserve of a file system that also holds other files."""

import contextlib
import shutil
import time
from collections.abc import Callable
from pathlib import Path

from support.archival import upload_blocks
from support.cluster import Cluster, wait_until
from support.mounts import mount_tmpfs
from support.polling import poll_until
from support.s3 import MIB
from support.topology_file import use_fixed_weights


def fill_disk(disk: Path, free_bytes: int) -> None:
    (disk / "other-file").write_bytes(bytes(shutil.disk_usage(disk).free - free_bytes))


def restart_with_fixed_weights(cluster: Cluster) -> None:
    cluster.stop()
    use_fixed_weights(cluster)
    cluster.start()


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
    restart_with_fixed_weights(cluster)
    fill_disk(disk, 11 * MIB)
    time.sleep(3)  # The node reports its space.
    upload_blocks(cluster, [MIB // 4] * 80)
    cluster.run("drain", "r0n0", "--no-wait")
    assert not poll_until(lambda: shutil.disk_usage(disk).free < 4 * MIB, 15)


def test_exhausted_disk_does_not_withhold_the_reserve_of_another(
    cleanup: contextlib.ExitStack, start_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    disks = [cleanup.enter_context(mount_tmpfs(tmp_path / name, "size=20m")) for name in "ab"]
    cluster = start_cluster(
        rack_count=4,
        pack_objects=False,
        node_disks={"r3n0": disks},
        settings="[maintenance]\nrebalance_threshold = 0",
    )
    restart_with_fixed_weights(cluster)
    upload_blocks(cluster, [MIB // 4] * 280)

    def fill_with_uploads() -> bool:
        # After one refusal the gateway avoids the node for a while, so room may be left.
        upload_blocks(cluster, [MIB // 4], prefix=f"{time.monotonic_ns()}-")
        return all(shutil.disk_usage(disk).free < 3.5 * MIB for disk in disks)

    wait_until(fill_with_uploads, "uploads fill both disks")
    fill_disk(disks[0], 0)
    time.sleep(3)  # The node reports its space.
    cluster.run("drain", "r0n0", "--no-wait")
    # Repair must leave 1% of the file system and half of its reserve of 2 MiB.
    wait_until(lambda: shutil.disk_usage(disks[1]).free < 1.8 * MIB, "repair uses the reserve", 90)
