"""`disk remove` after a restore loses no replica on a disk that the backup has as drained."""

import shutil
from collections.abc import Callable
from pathlib import Path

from support.archival import upload_blocks
from support.backups import create_backup, restore_backup, wait_for_fsck_report
from support.cluster import Cluster
from support.disks import count_degraded_blocks, get_disk_paths, wait_for_disk_state
from support.monitoring import list_names, wait_until_healthy
from support.polling import poll_until
from support.processes import run_with_timeout
from support.readability import list_unreadable_keys
from support.s3 import KIB

NODES = ("r0n0", "r1n0", "r2n0")


def test_removing_refilled_disk_loses_no_replica(
    tmp_path: Path, start_cluster: Callable[..., Cluster]
) -> None:
    disks = get_disk_paths(tmp_path, NODES, 2)
    settings = '[maintenance]\nrepair_delay = "2s"'
    cluster = start_cluster(rack_count=4, pack_objects=False, node_disks=disks, settings=settings)
    objects = upload_blocks(cluster, [64 * KIB] * 30)

    def drain_disks(index: int, *options: str) -> None:
        for node in NODES:
            cluster.run("drain", node, "--disk", disks[node][index], *options)

    drain_disks(1, "--no-wait")
    drain_disks(1)
    backup = create_backup(cluster)
    drain_disks(1, "--cancel")
    for node in NODES:
        wait_for_disk_state(cluster, node, disks[node][1], "up")
    drain_disks(0, "--no-wait")
    drain_disks(0)

    restore_backup(cluster, backup)
    wait_until_healthy(cluster, *list_names(cluster))
    poll_until(lambda: wait_for_fsck_report(cluster)["ok"], 12)
    for node, (_, path) in disks.items():
        run_with_timeout(cluster, "drain", node, "--disk", path, timeout_s=60)
        if cluster.run("disk", "remove", node, path, check=False).returncode == 0:
            shutil.rmtree(path, ignore_errors=True)

    poll_until(lambda: count_degraded_blocks(cluster) == 0, 20)
    assert count_degraded_blocks(cluster) == 0
    assert list_unreadable_keys(cluster, objects) == []
