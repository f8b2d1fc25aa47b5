"""`fsck --force-unfreeze` starts the quarantine of files that were written after the backup."""

import time
from collections.abc import Callable

from support.archival import upload_blocks
from support.backups import create_backup, restore_backup, wait_for_fsck_report
from support.cluster import Cluster
from support.polling import poll_until
from support.storage import list_piece_files


def test_orphans_are_deleted_after_quarantine(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(settings='[meta]\nquarantine = "1s"')
    backup = create_backup(cluster)
    upload_blocks(cluster, [100_000] * 10)
    cluster.stop()
    restore_backup(cluster, backup)
    cluster.start()
    time.sleep(20)  # Nodes reconcile up to 15 s after a change of the archiver leader.
    assert not wait_for_fsck_report(cluster, "--force-unfreeze")["deletes_frozen"]
    assert poll_until(lambda: not list_piece_files(cluster), 10)
