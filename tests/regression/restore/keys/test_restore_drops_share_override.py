"""A share that was lowered after a backup stays lowered after the restore."""

from collections.abc import Callable

from support.archival import get_job_status
from support.backups import create_backup, restore_backup, wait_until_unfrozen
from support.cluster import Cluster


def test_restore_keeps_share_override(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster()
    backup = create_backup(cluster)
    cluster.run("archive", "set-share", "0.02")
    assert get_job_status(cluster)["share_overrides"] == {"cluster": 0.02}
    cluster.stop()
    restore_backup(cluster, backup)
    cluster.start()
    wait_until_unfrozen(cluster)
    restored_overrides = get_job_status(cluster)["share_overrides"]
    assert restored_overrides == {"cluster": 0.02}
