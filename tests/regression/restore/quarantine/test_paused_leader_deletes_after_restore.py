"""A leader that was paused through a restore deletes no replica of the restored metadata."""

from collections.abc import Callable
from pathlib import Path

import pytest

from support.archival import start_job, upload_blocks
from support.backups import create_backup, restore_backup, wait_for_fsck_report
from support.cluster import Cluster, wait_until
from support.disks import NO_SCRUB_SETTINGS, list_missing_files
from support.metalog_cluster import VOTERS
from support.monitoring import wait_until_healthy


def test_resumed_leader_deletes_nothing(
    create_cluster: Callable[..., Cluster], monkeypatch: pytest.MonkeyPatch, tmp_path: Path
) -> None:
    monkeypatch.setenv("STRIPELINE_STOP_POINT_DIRECTORY", str(tmp_path))
    cluster = create_cluster(
        rack_count=5, nodes_per_rack=3, pack_objects=False, settings=NO_SCRUB_SETTINGS
    )
    upload_blocks(cluster, [70_000] * 10)
    backup = create_backup(cluster)
    stop_point = tmp_path / "commit-answered"
    stop_point.touch()
    leader = start_job(cluster)["leader"]
    standby = ({"archiver0", "archiver1"} - {leader}).pop()
    cluster.stop(standby)
    wait_until(lambda: not stop_point.exists(), "the leader holds the tombstones")
    cluster.stop(*VOTERS)
    cluster.start(standby, wait=False)
    restore_backup(cluster, backup)
    wait_until(
        lambda: not wait_for_fsck_report(cluster, "--force-unfreeze")["deletes_frozen"],
        "the end of the freeze",
    )
    log_length = len(cluster.read_log(leader))

    cluster.resume(leader)

    wait_until(lambda: "standby" in cluster.read_log(leader)[log_length:], "the leader steps down")
    wait_until_healthy(cluster, leader)
    logs = [cluster.read_log(node["name"]) for node in cluster.list_processes("node")]
    assert "cause=spare_replica" not in "".join(logs)
    assert list_missing_files(cluster) == []
