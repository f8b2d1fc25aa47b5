"""Jobs that lose a node or their leader mid-stripe, or race with deletes."""

import fcntl
import time
from pathlib import Path

import pytest

from support.archival import (
    BLOCK_SIZE,
    BUCKET,
    count_skipped_blocks,
    create_slow_topology,
    get_job_status,
    get_share,
    list_copy_files,
    start_job,
    upload_blocks,
    verify_archived_cluster,
    wait_for_job,
    wait_for_stripes_in_flight,
)
from support.cluster import DEFAULT_TIMEOUT_S, Cluster, wait_until
from support.compaction import get_metric
from support.objects import verify_objects
from support.storage import list_stripes


def wait_for_parity_target(cluster: Cluster) -> str:
    """Returns a node that has a partial file."""

    def find_node() -> str | None:
        for node in cluster.list_processes("node"):
            if any(Path(node["data_directory"]).glob("incoming/*")):
                return str(node["name"])
        return None

    return wait_until(find_node, "a partial parity file")


def test_killed_parity_target_deletes_no_replica_and_leaves_no_file(create_cluster) -> None:
    cluster = create_cluster(**create_slow_topology(50e3))
    objects = upload_blocks(cluster, [8 * BLOCK_SIZE] * 10)
    replicas = list_copy_files(cluster)
    start_job(cluster)
    target = wait_for_parity_target(cluster)
    cluster.run("archive", "pause")

    cluster.stop(target)
    wait_until(lambda: get_job_status(cluster)["failed_attempts"] == 1, "the attempt's abort")

    assert list_stripes(cluster) == []
    assert replicas <= list_copy_files(cluster)
    cluster.start()
    cluster.run("archive", "set-share", "30%")
    cluster.run("archive", "resume")
    assert wait_for_job(cluster)["archived_blocks"] == 10
    verify_archived_cluster(cluster, objects)


def test_restart_of_a_node_that_has_verified_its_replica_costs_no_attempt(create_cluster) -> None:
    cluster = create_cluster(**create_slow_topology(50e3))
    objects = upload_blocks(cluster, [8 * BLOCK_SIZE] * 10)
    start_job(cluster, "--strategy", "ear")

    def list_finished_nodes() -> list[str]:
        names = [node["name"] for node in cluster.list_processes("node")]
        series = 'node_tasks_total{result="succeeded"}'
        return [name for name in names if get_metric(cluster, name, series) > 0]

    node = wait_until(list_finished_nodes, "a verified replica")[0]
    cluster.stop(node)
    cluster.start()
    cluster.run("archive", "set-share", get_share(1e6))

    status = wait_for_job(cluster)
    assert (status["archived_blocks"], status["failed_attempts"]) == (10, 0)
    assert "Verifying replicas again" in cluster.read_log(status["leader"])
    verify_archived_cluster(cluster, objects)


def test_job_goes_on_around_a_paused_node(create_cluster) -> None:
    cluster = create_cluster(**create_slow_topology())
    objects = upload_blocks(cluster, [2 * BLOCK_SIZE] * 100)
    start_job(cluster)
    target = wait_for_parity_target(cluster)

    cluster.pause(target)
    wait_until(lambda: get_job_status(cluster)["archived_blocks"] == 100, "the last commit")
    cluster.resume(target)

    assert wait_for_job(cluster)["pending_deletes"] == 0
    verify_archived_cluster(cluster, objects)


def assert_locked_until_restarted(cluster: Cluster, name: str) -> None:
    """The process lock is how `cluster up` and `cluster down` find a running process."""
    deadline = time.monotonic() + DEFAULT_TIMEOUT_S
    remaining_poll_count = 1000
    with open(cluster.directory / name / "process.lock") as lock:
        while remaining_poll_count > 0:
            assert time.monotonic() < deadline, f"{name} was not deposed"
            with pytest.raises(BlockingIOError):
                fcntl.lockf(lock, fcntl.LOCK_SH | fcntl.LOCK_NB)
            remaining_poll_count -= "Deposed" in cluster.read_log(name)
            time.sleep(0.001)


def test_stalled_leader_cannot_commit_and_returns_as_a_standby(
    create_cluster, monkeypatch, tmp_path: Path
) -> None:
    monkeypatch.setenv("STRIPELINE_STOP_POINT_DIRECTORY", str(tmp_path))
    cluster = create_cluster()
    objects = upload_blocks(cluster, [BLOCK_SIZE] * 10)
    (tmp_path / "pieces-verified").touch()
    old_leader = start_job(cluster)["leader"]

    new_leader = wait_for_job(cluster)["leader"]
    stripes = list_stripes(cluster)
    cluster.resume(old_leader)
    assert_locked_until_restarted(cluster, old_leader)

    assert new_leader != old_leader and list_stripes(cluster) == stripes
    verify_archived_cluster(cluster, objects)
    cluster.stop(new_leader)
    assert get_job_status(cluster)["leader"] == old_leader


def test_pause_and_share_survive_a_failover(create_cluster) -> None:
    cluster = create_cluster()
    objects = upload_blocks(cluster, [BLOCK_SIZE] * 200)
    cluster.run("archive", "set-share", get_share(100e3))
    job_id = start_job(cluster)["job_id"]
    wait_for_stripes_in_flight(cluster)

    cluster.stop(cluster.run_json("archive", "pause")["leader"])

    status = get_job_status(cluster)
    assert (status["job_id"], status["state"]) == (job_id, "paused")
    assert status["share_overrides"] == {"cluster": float(get_share(100e3))}
    cluster.run("archive", "set-share", "--reset")
    cluster.run("archive", "resume")
    status = wait_for_job(cluster)
    assert (status["selected_blocks"], status["archived_blocks"]) == (200, 200)
    verify_archived_cluster(cluster, objects)


def test_every_block_is_accounted_for_when_objects_are_deleted_mid_run(create_cluster) -> None:
    cluster = create_cluster(pack_objects=False, **create_slow_topology(100e3))
    objects = upload_blocks(cluster, [BLOCK_SIZE] * 300)
    s3 = cluster.create_s3_client()
    start_job(cluster)
    wait_for_stripes_in_flight(cluster)

    for key in sorted(objects)[::12]:
        s3.delete_object(Bucket=BUCKET, Key=key)
        del objects[key]
    cluster.run("archive", "set-share", "30%")

    status = wait_for_job(cluster)
    skipped = count_skipped_blocks(status)
    assert 0 < skipped["deleted"] <= 25 and skipped.get("remainder", 0) < 10
    assert status["archived_blocks"] + sum(skipped.values()) == 300
    verify_objects(s3, BUCKET, objects)
