"""Backup and restore of the metadata of a real cluster."""

import json
import shutil
import signal
import subprocess
from pathlib import Path

import pytest

from support.cluster import STRIPELINE, Cluster, wait_until
from support.metalog_cluster import VOTERS
from support.objects import upload_objects, verify_objects
from support.restore import restore_metadata, wait_for_reachable_voters
from support.storage import list_piece_files, run_fsck


def test_restore_after_losing_every_metadata_disk(cluster: Cluster, tmp_path: Path) -> None:
    s3 = cluster.create_s3_client()
    s3.create_bucket(Bucket="media")
    objects = upload_objects(s3, "media", [10_000] * 20)
    backup = tmp_path / "backup"
    assert cluster.run_json("metadata", "backup", "--output", backup)["size_bytes"] > 0
    assert backup.stat().st_mode & 0o077 == 0
    assert "exists" in cluster.run("metadata", "backup", "--output", backup, check=False).stderr
    upload_objects(s3, "media", [100_000] * 5, prefix="after-backup-")
    file_count = len(list_piece_files(cluster))

    restore = ("metadata", "restore", "--name", VOTERS[2], "--from")
    assert cluster.run(*restore, backup, check=False).returncode != 0  # It is running.
    cluster.stop()
    assert "holds metadata" in cluster.run(*restore, backup, check=False).stderr
    for name in VOTERS:
        shutil.rmtree(cluster.directory / name)

    damaged = shutil.copytree(backup, tmp_path / "damaged")
    table = max(damaged.glob("*.sst"), key=lambda path: path.stat().st_size)
    contents = bytearray(table.read_bytes())
    contents[100] ^= 1
    table.write_bytes(contents)
    assert "Corruption" in cluster.run(*restore, damaged, check=False).stderr

    # The voter's machine has only the files of `cluster export`.
    admin_key = cluster.directory / "certs/admin.key"
    hidden_key = admin_key.rename(tmp_path / "admin.key")
    cluster.run(*restore, backup)
    hidden_key.rename(admin_key)
    force_recover = ("metadata", "force-recover", "--accept-data-loss")
    cluster.start(*(name for name in VOTERS if name != VOTERS[2]), wait=False)
    wait_for_reachable_voters(cluster, 4)
    assert "no reachable voter holds metadata" in cluster.run(*force_recover, check=False).stderr
    cluster.start(*VOTERS, wait=False)
    wait_for_reachable_voters(cluster, 5)
    cluster.run(*force_recover)
    cluster.run("metadata", "confirm")
    cluster.start()
    assert cluster.run_json("metadata", "status")["has_writer"]
    verify_objects(s3, "media", objects)
    assert s3.list_objects_v2(Bucket="media")["KeyCount"] == len(objects)
    # Every node has reconciled, and the files that the backup does not know are still there.
    assert len(list_piece_files(cluster)) == file_count > 0

    # fsck names them, and only the operator's explicit choice lets them be deleted.
    report = run_fsck(cluster)
    assert report["problem_counts"] == {"orphan_file": 15} and report["deletes_frozen"]
    assert len(list_piece_files(cluster)) == file_count
    assert not run_fsck(cluster, "--force-unfreeze")["deletes_frozen"]
    wait_until(lambda: run_fsck(cluster)["ok"], "the orphans to be quarantined")
    verify_objects(s3, "media", objects)


def test_incremental_backup_restores_without_its_base(cluster: Cluster, tmp_path: Path) -> None:
    s3 = cluster.create_s3_client()
    s3.create_bucket(Bucket="media")
    objects = upload_objects(s3, "media", [10_000] * 5)
    backup = ("metadata", "backup", "--output")
    backups = [tmp_path / "0"]
    assert cluster.run_json(*backup, backups[0])["linked_bytes"] == 0

    def add_backup() -> int:
        objects.update(upload_objects(s3, "media", [10_000], prefix=f"{len(backups)}-"))
        backups.append(tmp_path / str(len(backups)))
        return int(cluster.run_json(*backup, backups[-1], "--base", backups[-2])["linked_bytes"])

    # One compaction can replace every table of so small a database.
    linked_bytes = wait_until(add_backup, "a backup shares tables with its base")
    base, latest = backups[-2:]
    linked = [path for path in latest.glob("*.sst") if path.stat().st_nlink == 2]
    assert linked_bytes == sum(path.stat().st_size for path in linked)
    other = tmp_path / "other"
    assert "not a complete" in cluster.run(*backup, other, "--base", tmp_path, check=False).stderr

    # Another database may have a table of the same name and size.
    for path in list(base.glob("*.sst")):
        size_bytes = path.stat().st_size
        path.unlink()
        path.write_bytes(bytes(size_bytes))
    assert cluster.run_json(*backup, other, "--base", base)["linked_bytes"] == 0

    shutil.rmtree(base)
    restore_metadata(cluster, latest)
    cluster.start()
    verify_objects(s3, "media", objects)


def test_nodes_added_after_the_backup_rejoin_in_any_order(create_cluster, tmp_path: Path) -> None:
    cluster = create_cluster(rack_count=3, nodes_per_rack=1)
    cluster.run("metadata", "backup", "--output", tmp_path / "backup")
    cluster.initialize(rack_count=5, nodes_per_rack=1)
    cluster.start("r3n0")
    cluster.start("r4n0")
    restore_metadata(cluster, tmp_path / "backup")

    # The two nodes swap their IDs, and keep the new ones once deletes are unfrozen.
    cluster.start("r4n0")
    cluster.start()
    assert not cluster.run_json("fsck")["deletes_frozen"]
    cluster.stop("r3n0", "r4n0")
    cluster.start()
    assert cluster.run_json("fsck")["node_count"] == 5


def get_read_bytes(pid: int) -> int:
    """Returns the bytes that the process has read from files, the page cache included."""
    counters = dict(line.split(": ") for line in Path(f"/proc/{pid}/io").read_text().splitlines())
    return int(counters["rchar"])


@pytest.mark.parametrize(
    "starts_frozen, options",
    [(False, []), (True, []), (True, ["--force-unfreeze"])],
    ids=["unfrozen", "frozen", "frozen-forced"],
)
def test_fsck_started_before_a_restore_keeps_deletes_frozen(
    create_cluster, tmp_path: Path, starts_frozen: bool, options: list[str]
) -> None:
    object_bytes = 60 * 1024
    cluster = create_cluster(rack_count=3, nodes_per_rack=1)
    if starts_frozen:
        cluster.run("metadata", "backup", "--output", tmp_path / "first-backup")
        restore_metadata(cluster, tmp_path / "first-backup")
        cluster.start()
    s3 = cluster.create_s3_client()
    s3.create_bucket(Bucket="media")
    upload_objects(s3, "media", [object_bytes])
    cluster.run("metadata", "backup", "--output", tmp_path / "backup")
    s3.create_bucket(Bucket="after-backup")
    upload_objects(s3, "after-backup", [1024])
    assert cluster.run_json("status")["deletes_frozen"] == starts_frozen

    # Without the archivers' scrubber, only fsck makes the nodes read their files.
    cluster.stop(*(archiver["name"] for archiver in cluster.list_processes("archiver")))
    pids = [node["pid"] for node in cluster.list_processes("node")]
    expected_read_bytes = {pid: get_read_bytes(pid) + object_bytes for pid in pids}
    # fsck lists and verifies the files at once, and then sleeps for 6 s to meet its rate.
    command = [str(STRIPELINE), "fsck", "--json", "--rate", "10KiB/s", *options]
    with subprocess.Popen(command, env=cluster.get_environment(), stdout=subprocess.PIPE) as fsck:
        wait_until(
            lambda: all(get_read_bytes(pid) >= expected_read_bytes[pid] for pid in pids),
            "fsck to verify the files of every node",
        )
        fsck.send_signal(signal.SIGSTOP)
        try:
            restore_metadata(cluster, tmp_path / "backup")
            cluster.start()
        finally:
            fsck.send_signal(signal.SIGCONT)
        stale_report = json.loads(fsck.communicate()[0])

    report = run_fsck(cluster)
    assert report["deletes_frozen"] and report["problem_counts"] == {"orphan_file": 3}
    assert stale_report["deletes_frozen"] and "stale_check" in stale_report["problem_counts"]
    assert not run_fsck(cluster, "--force-unfreeze")["deletes_frozen"]
