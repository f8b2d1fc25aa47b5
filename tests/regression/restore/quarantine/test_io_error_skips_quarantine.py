"""A file with appends that a restore has lost is kept, also if its delete meets an I/O error."""

import os
import time
from collections.abc import Callable

from stripeline_lab.emulated_disk import EmulatedDisk
from support.archival import BUCKET
from support.backups import create_backup, restore_backup, wait_for_fsck_report
from support.cluster import Cluster, wait_until
from support.disks import are_disks_up, list_disk_files
from support.polling import poll_until
from support.readability import list_unreadable_keys
from support.storage import get_space

NODES = ["r0n0", "r1n0", "r2n0"]


def test_lost_appends_survive_io_errors(
    create_disk: Callable[..., EmulatedDisk], start_cluster: Callable[..., Cluster]
) -> None:
    disks = {node: create_disk(f"{node}-disk") for node in NODES}
    cluster = start_cluster(node_disks={node: [disks[node].mount_point] for node in NODES})
    s3 = cluster.create_s3_client()  # One connection has one open block per bucket.
    s3.put_object(Bucket=BUCKET, Key="first", Body=b"x" * 1000)
    old_backup = create_backup(cluster, "old")
    objects = {f"key{index}": os.urandom(1000) for index in range(10)}
    for key, body in objects.items():
        s3.put_object(Bucket=BUCKET, Key=key, Body=body)
    files = list_disk_files(*(disk.backing_directory for disk in disks.values()))
    new_backup = create_backup(cluster, "new")

    restore_backup(cluster, old_backup)
    wait_until(
        lambda: not wait_for_fsck_report(cluster, "--force-unfreeze")["deletes_frozen"],
        "fsck ends the freeze",
    )
    time.sleep(8)  # The archiver restarts, and the nodes take its lease.
    # The pause makes the delete arrive before the nodes have noticed the errors.
    cluster.pause(*NODES)
    s3.delete_object(Bucket=BUCKET, Key="first")
    time.sleep(1.3)
    for disk in disks.values():
        disk.set_fault("fail")
    cluster.resume(*NODES)
    time.sleep(2)
    for disk in disks.values():
        disk.set_fault("none")
    wait_until(lambda: get_space(cluster)["tombstoned_copy_count"] == 0, "the pending deletes")
    wait_until(lambda: are_disks_up(cluster), "the return of the disks")
    poll_until(lambda: not any(file.exists() for file in files), 8)
    kept_count = sum(file.exists() for file in files)

    restore_backup(cluster, new_backup)
    wait_for_fsck_report(cluster)
    unreadable_count = len(list_unreadable_keys(cluster, objects))
    assert (kept_count, unreadable_count) == (3, 0)
