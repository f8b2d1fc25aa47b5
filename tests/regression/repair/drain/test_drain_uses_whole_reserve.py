"""A drain leaves half of the reserve of a file system that also holds other files."""

import contextlib
import shutil
import time
from collections.abc import Callable
from pathlib import Path

import pytest

from support.archival import upload_blocks
from support.cluster import Cluster, wait_until
from support.mounts import mount_tmpfs
from support.polling import poll_until
from support.s3 import MIB
from support.topology_file import use_fixed_weights

SMALL_NODE = "r3n0"
LARGE_NODES = ("r0n0", "r1n0", "r2n0")
NodeStarter = Callable[[list[Path], str], Cluster]


def fill_disk(disk: Path, free_bytes: int) -> None:
    (disk / "other-file").write_bytes(bytes(shutil.disk_usage(disk).free - free_bytes))


@pytest.fixture(params=["by-capacity", "fixed-weights"])
def start_nodes(
    request: pytest.FixtureRequest,
    cleanup: contextlib.ExitStack,
    create_cluster: Callable[..., Cluster],
    tmp_path: Path,
) -> NodeStarter:
    """Every disk is a tmpfs, since placement by capacity depends on the usage of all of them."""

    def start(small_disks: list[Path], large_size: str) -> Cluster:
        large_disks = {
            node: [cleanup.enter_context(mount_tmpfs(tmp_path / node, f"size={large_size}"))]
            for node in LARGE_NODES
        }
        cluster = create_cluster(
            start=False,
            rack_count=4,
            nodes_per_rack=1,
            pack_objects=False,
            node_disks=large_disks | {SMALL_NODE: small_disks},
            settings="[maintenance]\nrebalance_threshold = 0",
        )
        if request.param == "fixed-weights":
            use_fixed_weights(cluster)
        cluster.start()
        return cluster

    return start


def test_half_of_the_reserve_stays(
    cleanup: contextlib.ExitStack, start_nodes: NodeStarter, tmp_path: Path
) -> None:
    """Uploads must leave 15 MiB, and repair 6 MiB."""
    disk = cleanup.enter_context(mount_tmpfs(tmp_path / "disk", "size=100m"))
    fill_disk(disk, 11 * MIB)
    cluster = start_nodes([disk], "100g")
    upload_blocks(cluster, [MIB // 4] * 80)
    assert shutil.disk_usage(disk).free > 10 * MIB
    cluster.run("drain", "r0n0", "--no-wait")
    wait_until(lambda: shutil.disk_usage(disk).free < 7 * MIB, f"repair writes to {SMALL_NODE}")
    assert not poll_until(lambda: shutil.disk_usage(disk).free < 4 * MIB, 15)


def test_exhausted_disk_does_not_withhold_the_reserve_of_another(
    cleanup: contextlib.ExitStack, start_nodes: NodeStarter, tmp_path: Path
) -> None:
    disks = [cleanup.enter_context(mount_tmpfs(tmp_path / name, "size=20m")) for name in "ab"]
    cluster = start_nodes(disks, "200m")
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
