"""The steps around a restore: the backup before it, and `fsck` after it."""

import json
from collections.abc import Sequence
from pathlib import Path

from support.cluster import Cluster, wait_until
from support.restore import restore_voters
from support.storage import Record


def create_backup(cluster: Cluster, name: str = "backup") -> Path:
    path = cluster.directory / name
    cluster.run("metadata", "backup", "--output", path)
    return path


def stop_and_back_up(cluster: Cluster, running_names: Sequence[str] = ()) -> Path:
    """Stops all but the voters and `running_names` first, so no mark begins a later recovery."""
    names = {process["name"] for process in cluster.list_processes() if process["role"] != "meta"}
    cluster.stop(*sorted(names - set(running_names)))
    return create_backup(cluster)


def restore_backup(cluster: Cluster, backup: Path) -> None:
    """Follows docs/recovery.md up to `fsck`. Only the voters restart."""
    restore_voters(cluster, backup)
    wait_until(lambda: cluster.run("metadata", "status", check=False).returncode == 0, "a writer")


def wait_for_fsck_report(cluster: Cluster, *arguments: str) -> Record:
    """Repeats a run of `fsck` that ends without a report, as one does during an election."""
    output = wait_until(
        lambda: cluster.run("fsck", "--json", *arguments, check=False).stdout, "a report of fsck"
    )
    report: Record = json.loads(output)
    return report


def wait_until_unfrozen(cluster: Cluster) -> None:
    wait_until(lambda: not wait_for_fsck_report(cluster)["deletes_frozen"], "fsck ends the freeze")
