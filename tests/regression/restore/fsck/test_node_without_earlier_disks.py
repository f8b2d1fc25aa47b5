"""`fsck` does not unfreeze while objects are unreadable because it has not seen a node's only disk.

After the backup, each node gets a disk with `disk add`, and its first disk is drained and removed.
After the restore the nodes ask for `disk replace`, which the test runs.
"""

import shutil
from collections.abc import Callable
from pathlib import Path

from support.archival import upload_blocks
from support.backups import create_backup, restore_backup, wait_for_fsck_report
from support.cluster import Cluster
from support.disks import get_disk_paths, wait_for_disk_state
from support.monitoring import is_healthy, list_names
from support.polling import poll_until
from support.readability import list_unreadable_keys


def test_freeze_lasts_while_objects_are_unreadable(
    tmp_path: Path, start_cluster: Callable[..., Cluster]
) -> None:
    cluster = start_cluster()
    nodes = list_names(cluster, "node")
    objects = upload_blocks(cluster, [70_000] * 20)
    backup = create_backup(cluster)
    for node, (path,) in get_disk_paths(tmp_path, nodes).items():
        path.mkdir()
        cluster.run("disk", "add", node, path)
        wait_for_disk_state(cluster, node, path, "up")
        cluster.run("drain", node, "--disk", cluster.directory / node)
        cluster.run("disk", "remove", node, cluster.directory / node)

    cluster.stop()
    for node in nodes:
        shutil.rmtree(cluster.directory / node)
    restore_backup(cluster, backup)
    cluster.start(wait=False)
    poll_until(lambda: all(is_healthy(cluster, name) for name in list_names(cluster)), 6)
    report = wait_for_fsck_report(cluster, "--force-unfreeze")
    if report["deletes_frozen"]:
        for node in nodes:
            cluster.run("disk", "replace", node, cluster.directory / node)
        cluster.start()
        report = wait_for_fsck_report(cluster, "--force-unfreeze")
    assert report["deletes_frozen"] or list_unreadable_keys(cluster, objects) == []
