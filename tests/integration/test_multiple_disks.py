"""A node with several disks, which fail, hang, move and are replaced while it runs."""

import contextlib
import errno
import itertools
import os
import re
import shutil
import time
from collections.abc import Iterable
from pathlib import Path
from typing import Any

import pytest

from conftest import ClusterFactory
from support.archival import (
    create_slow_topology,
    get_job_status,
    start_job,
    upload_blocks,
    wait_for_job,
    wait_for_stripes_in_flight,
)
from support.cluster import Cluster, wait_until
from support.mounts import mount_tmpfs
from support.objects import upload_objects, verify_objects
from support.restore import restore_metadata, restore_voters
from support.s3 import delete_objects
from support.status_page import fetch_metrics, fetch_page, fetch_text, get_leader, get_port
from support.storage import Record, list_blocks, list_piece_files, run_fsck, wait_until_settled

BUCKET = "media"
BLOCK_SIZE = 70_000
NODE = "r0n0"
# A gateway avoids a node for this long after a failed write: kWriteFailurePeriod.
WRITE_FAILURE_PERIOD_S = 3


class DiskCluster:
    """A cluster in which NODE has the disks at `paths`, each of them with copies."""

    def __init__(
        self,
        create_cluster: ClusterFactory,
        paths: list[Path],
        repair_delay: str = "1s",
        quarantine: str = "0s",
        **topology: Any,
    ) -> None:
        settings = f"""[cluster]\nmax_block_size = {BLOCK_SIZE}
                       [maintenance]\nrepair_delay = "{repair_delay}"\nscrub_interval = "1000h"
                       [meta]\nquarantine = "{quarantine}"
                    """
        topology = {"rack_count": 4, "nodes_per_rack": 1} | topology
        self.cluster: Cluster = create_cluster(
            settings=settings, node_disks={NODE: paths}, **topology
        )
        self.s3 = self.cluster.create_s3_client()
        self.s3.create_bucket(Bucket=BUCKET)
        self.objects: dict[str, bytes] = {}
        self.fill_disks(paths)

    def upload_objects(self, count: int = 40) -> None:
        prefix = f"{len(self.objects)}-"
        self.objects |= upload_objects(self.s3, BUCKET, [BLOCK_SIZE] * count, prefix)

    def fill_disks(self, paths: Iterable[Path]) -> None:
        while not set(paths) <= set(self.list_copy_disks().values()):
            assert len(self.objects) < 5000, f"a disk receives no copies: {self.get_disks()}"
            self.upload_objects()

    def list_copy_disks(self) -> dict[Path, Path]:
        """Returns the disk of each live copy's file, according to the metadata."""
        copies = [copy for block in list_blocks(self.cluster) for copy in block["copies"]]
        files = [Path(copy["file"]) for copy in copies if copy["state"] == "live"]
        return {file: file.parents[2] for file in files}

    def list_files(self, *paths: Path) -> set[Path]:
        return {file for file, path in self.list_copy_disks().items() if path in paths}

    def get_disks(self) -> dict[Path, Record]:
        disks = self.cluster.run_json("disk", "list", NODE)["disks"]
        return {Path(disk["path"]): disk for disk in disks}

    def wait_for_state(self, path: Path, state: str) -> None:
        wait_until(
            lambda: self.get_disks().get(path, {}).get("state") == state, f"{path} is {state}"
        )

    def fetch_health(self) -> str:
        port = get_port(self.cluster, NODE, 3)
        return fetch_text(self.cluster, f"http://{self.cluster.host}:{port}/health")

    def assert_healthy(self, start_count: int = 1) -> None:
        wait_until_settled(self.cluster)
        assert run_fsck(self.cluster, "--read-only")["problems"] == []
        verify_objects(self.s3, BUCKET, self.objects)
        assert self.cluster.read_log(NODE).count("registered:") == start_count


def list_stored_files(path: Path) -> set[Path]:
    return set(path.glob("pieces/*/*"))


@pytest.fixture
def paths(tmp_path: Path) -> list[Path]:
    return [tmp_path / f"disk{index}" for index in range(3)]


@pytest.mark.parametrize(
    ("fault", "state"),
    [
        ("fail", "failed"),
        ("read-only", "failed"),
        ("no-create", "failed"),
        ("hang", "stalled"),
        ("hang-sync", "stalled"),
    ],
)
@pytest.mark.parametrize("quarantine", ["0s", "3d"])
def test_only_the_faulty_disk_is_taken_out(
    quarantine: str, create_disk, create_cluster, paths, fault, state
) -> None:
    faulty_path, *healthy_paths = paths
    disk, *_ = [create_disk(path.name) for path in paths]
    setup = DiskCluster(create_cluster, paths, quarantine=quarantine)
    cluster = setup.cluster
    healthy_files = setup.list_files(*healthy_paths)
    lost_files = setup.list_files(faulty_path)

    disk.set_fault(fault)

    def is_detected() -> bool:
        setup.upload_objects(10)
        return bool(setup.get_disks()[faulty_path]["state"] == state)

    wait_until(is_detected, f"the disk is {state}")
    verify_objects(setup.s3, BUCKET, setup.objects)
    summary = f"1 {state}: {NODE}:{faulty_path}"
    assert summary in cluster.run("status").stdout
    wait_until(lambda: summary in fetch_page(cluster, get_leader(cluster)), "the page names it")
    assert setup.fetch_health().startswith(f"ok\ndisk {faulty_path} is {state}: ")
    gauge = f'stripeline_node_disk_out_of_service{{disk="{faulty_path}"}}'
    assert f"{gauge} 1" in fetch_metrics(cluster, NODE)

    wait_until(lambda: not setup.list_files(faulty_path), "the disk's copies are rebuilt")
    time.sleep(WRITE_FAILURE_PERIOD_S)
    setup.upload_objects()
    assert healthy_files < setup.list_files(*healthy_paths)
    setup.assert_healthy()

    disk.set_fault("none")
    setup.wait_for_state(faulty_path, "up")
    wait_until(lambda: not lost_files & list_stored_files(faulty_path), "its files are deleted")
    setup.fill_disks(paths)
    assert setup.fetch_health() == "ok\n" and f"{gauge} 0" in fetch_metrics(cluster, NODE)
    verify_objects(setup.s3, BUCKET, setup.objects)


def test_a_disk_without_free_inodes_is_full_and_keeps_its_copies(create_cluster, paths) -> None:
    full_path = paths[0]
    with contextlib.ExitStack() as mounts:
        for path in paths:
            mounts.enter_context(mount_tmpfs(path, "size=256m,nr_inodes=1000,mode=0700"))
        setup = DiskCluster(create_cluster, paths)
        files = setup.list_files(full_path)
        (full_path / "other").mkdir()
        with pytest.raises(OSError) as error:
            for index in itertools.count():
                (full_path / "other" / str(index)).touch()
        assert error.value.errno == errno.ENOSPC

        def is_full() -> bool:
            setup.upload_objects(10)
            return bool(setup.get_disks()[full_path]["free_bytes"] == 0)

        wait_until(is_full, "the disk is full")
        setup.cluster.stop(NODE)
        setup.cluster.start(NODE)
        setup.wait_for_state(full_path, "up")
        setup.upload_objects()
        setup.assert_healthy(start_count=2)
        assert setup.fetch_health() == "ok\n"
        assert setup.list_files(full_path) == files


@pytest.mark.parametrize("fault", ["fail", "hang"])
def test_a_node_starts_without_its_faulty_disk(create_disk, create_cluster, paths, fault) -> None:
    disk, *_ = [create_disk(path.name) for path in paths]
    setup = DiskCluster(create_cluster, paths, repair_delay="1h")
    files = setup.list_files(*paths)
    setup.cluster.stop(NODE)
    disk.set_fault(fault)
    setup.cluster.start(NODE)
    assert [disk["state"] for disk in setup.get_disks().values()] == ["absent", "up", "up"]
    degraded_count = setup.cluster.run_json("status")["redundancy"]["degraded_blocks"]
    assert degraded_count == len(setup.list_files(paths[0]))
    verify_objects(setup.s3, BUCKET, setup.objects)

    disk.set_fault("none")
    setup.wait_for_state(paths[0], "up")
    assert setup.list_files(*paths) == files
    setup.assert_healthy(start_count=2)


def test_disks_are_added_drained_and_replaced_without_a_restart(create_cluster, paths) -> None:
    drained_path, replaced_path, added_path = paths
    setup = DiskCluster(create_cluster, [drained_path, replaced_path], repair_delay="1h")
    cluster = setup.cluster

    cluster.run("disk", "add", NODE, added_path)
    assert setup.get_disks()[added_path]["state"] == "expected"
    added_path.mkdir()
    setup.wait_for_state(added_path, "up")
    setup.fill_disks(paths)
    kept_files = setup.list_files(added_path)

    assert "drain it first" in cluster.run("disk", "remove", NODE, drained_path, check=False).stderr
    assert "is drained" in cluster.run("drain", NODE, "--disk", drained_path).stdout
    assert not list_stored_files(drained_path)
    cluster.run("disk", "remove", NODE, drained_path)

    replaced_path.rename(replaced_path.with_name("pulled"))
    replaced_path.mkdir()
    setup.wait_for_state(replaced_path, "absent")
    wait_until(lambda: "disk replace" in setup.fetch_health(), "the empty directory is refused")
    cluster.run("disk", "replace", NODE, replaced_path)
    setup.wait_for_state(replaced_path, "up")
    setup.fill_disks([replaced_path])
    setup.assert_healthy()

    # The added disk is not in the configuration file.
    cluster.stop(NODE)
    cluster.start(NODE)
    assert setup.get_disks().keys() == {replaced_path, added_path}
    assert kept_files <= setup.list_files(added_path)
    setup.assert_healthy(start_count=2)


def test_swapped_mounts_and_moved_files_are_found(create_cluster, paths) -> None:
    setup = DiskCluster(create_cluster, paths, repair_delay="1h")
    names = {file.name for file in setup.list_files(*paths)}
    moved_file = min(setup.list_files(paths[2]))
    setup.cluster.stop(NODE)
    temporary_path = paths[0].rename(paths[0].with_name("temporary"))
    paths[1].rename(paths[0])
    temporary_path.rename(paths[1])
    destination = paths[0] / moved_file.relative_to(paths[2])
    destination.parent.mkdir(exist_ok=True)
    shutil.move(moved_file, destination)
    setup.cluster.start(NODE)
    files = setup.list_files(*paths)
    assert {file.name for file in files} == names and all(map(Path.exists, files))
    setup.assert_healthy(start_count=2)


def test_a_file_shorter_than_its_block_counts_as_missing(create_cluster, paths) -> None:
    setup = DiskCluster(create_cluster, paths, repair_delay="1h")
    files = setup.list_files(*paths)
    short_file = min(files)
    setup.cluster.stop(NODE)
    os.truncate(short_file, BLOCK_SIZE // 2)
    setup.cluster.start(NODE)
    assert files - setup.list_files(*paths) == {short_file}
    setup.assert_healthy(start_count=2)


def test_replicas_that_lost_committed_appends_are_rebuilt(create_cluster) -> None:
    cluster = create_cluster(rack_count=4, nodes_per_rack=1)
    s3 = cluster.create_s3_client()
    s3.create_bucket(Bucket=BUCKET)
    objects = upload_objects(s3, BUCKET, [500] * 40, "early-")
    old_files = {
        file: file.read_bytes()
        for node in ("r0n0", "r1n0")
        for file in list_piece_files(cluster, node)
    }
    objects |= upload_objects(s3, BUCKET, [500] * 40, "late-")
    cluster.stop("r0n0", "r1n0")
    grown_ids = {file.name for file, contents in old_files.items() if file.read_bytes() != contents}
    assert grown_ids
    for file, contents in old_files.items():
        file.write_bytes(contents)
    cluster.start()
    wait_until_settled(cluster)
    assert not grown_ids & {
        copy["id"] for block in list_blocks(cluster) for copy in block["copies"]
    }
    assert run_fsck(cluster, "--read-only")["problems"] == []
    verify_objects(s3, BUCKET, objects)


def test_a_node_with_100_disks_takes_part_in_archival(create_cluster, tmp_path) -> None:
    paths = [tmp_path / f"disk{index}" for index in range(100)]
    cluster = create_cluster(
        rack_count=7,
        nodes_per_rack=2,
        node_disks={NODE: paths},
        settings=f"[cluster]\nmax_block_size = {BLOCK_SIZE}",
    )
    s3 = cluster.create_s3_client()
    s3.create_bucket(Bucket=BUCKET)
    objects = upload_objects(s3, BUCKET, [BLOCK_SIZE] * 400)
    cluster.run("archive", "run", "--older-than", "0s")
    assert [disk["state"] for disk in cluster.run_json("disk", "list", NODE)["disks"]] == [
        "up"
    ] * 100
    # With 14 nodes, each holds one piece of every stripe.
    file_counts = [len(list_stored_files(path)) for path in paths]
    assert sum(file_counts) == 40 and max(file_counts) < 10
    assert run_fsck(cluster)["problems"] == []
    verify_objects(s3, BUCKET, objects)


@pytest.mark.parametrize("fault", ["fail", "hang"])
def test_a_job_goes_around_a_faulty_disk(create_disk, create_cluster, paths, fault) -> None:
    disk, *_ = [create_disk(path.name) for path in paths]
    topology = create_slow_topology(settings='[maintenance]\nrepair_delays = ["1s", "1h"]')
    cluster = create_cluster(
        rack_count=6, nodes_per_rack=3, node_disks={NODE: paths}, pack_objects=False, **topology
    )
    objects = upload_blocks(cluster, [BLOCK_SIZE] * 1500, BUCKET)
    start_job(cluster)
    wait_for_stripes_in_flight(cluster)
    disk.set_fault(fault)
    assert wait_for_job(cluster)["skipped"] == []
    wait_until_settled(cluster)
    assert all(block["stripe"] for block in list_blocks(cluster))
    verify_objects(cluster.create_s3_client(), BUCKET, objects)
    disk.set_fault("none")


def test_unknown_files_are_adopted_or_quarantined_on_each_disk(create_cluster, paths) -> None:
    setup = DiskCluster(create_cluster, paths, quarantine="1h")
    cluster = setup.cluster
    old_files = {file: file.read_bytes() for file in setup.list_files(*paths)}
    cluster.run("drain", NODE)
    cluster.run("drain", NODE, "--cancel")

    def restore_old_files() -> None:
        cluster.stop(NODE)
        for file, contents in old_files.items():
            file.write_bytes(contents)
        cluster.start(NODE)

    restore_old_files()
    wait_until(lambda: f"unknown_count={len(old_files)}" in cluster.read_log(NODE), "a reconcile")
    setup.assert_healthy(start_count=2)
    assert not setup.list_files(*paths) and all(map(Path.exists, old_files))

    cluster.stop("r1n0", "r2n0", "r3n0")
    wait_until(lambda: "3 down" in cluster.run("status").stdout, "the other nodes are down")
    restore_old_files()
    wait_until(lambda: setup.list_files(*paths) == old_files.keys(), "the files are adopted")


def test_a_disk_that_limits_a_job_is_shown_against_its_cap(create_cluster) -> None:
    cluster = create_cluster(
        node_settings="disk_access_ms = 8\ndisk_mbyte_s = 25",
        settings="[archive]\ndisk_share = 0.05",
    )
    upload_blocks(cluster, [BLOCK_SIZE] * 1000)
    start_job(cluster)

    def is_disk_at_its_cap() -> bool:
        status = get_job_status(cluster)
        assert status["state"] != "done"
        uses = zip(status["bottleneck_links"][:1], status["bottleneck_cap_uses"])
        return any(link.endswith(".disk") and 0.5 < use < 1.01 for link, use in uses)

    wait_until(is_disk_at_its_cap, "a disk is the bottleneck")
    pattern = re.compile(r"r\dn\d\.disk at \d+% of its cap")
    wait_until(lambda: pattern.search(cluster.run("archive", "status").stdout), "the disk's name")
    wait_until(lambda: pattern.search(fetch_page(cluster, get_leader(cluster))), "it on the page")


def test_restore_after_one_disk_was_replaced_and_one_removed(
    create_cluster, paths, tmp_path: Path
) -> None:
    replaced_path, removed_path, _ = paths
    setup = DiskCluster(create_cluster, paths)
    cluster = setup.cluster
    cluster.run("metadata", "backup", "--output", tmp_path / "backup")
    for path in (replaced_path, removed_path):
        path.rename(path.with_suffix(".pulled"))
        path.mkdir()
        setup.wait_for_state(path, "absent")
    cluster.run("disk", "replace", NODE, replaced_path)
    cluster.run("disk", "remove", NODE, removed_path)
    setup.wait_for_state(replaced_path, "up")
    wait_until(lambda: run_fsck(cluster)["ok"], "repair")

    restore_metadata(cluster, tmp_path / "backup")
    cluster.start()
    report = run_fsck(cluster, "--force-unfreeze")
    assert report["node_count"] == 4 and report["deletes_frozen"]
    problems = {entry["kind"]: entry["detail"] for entry in report["problems"]}
    assert problems["unfreeze_refused"].endswith(f"`disk remove` for each: {NODE} {removed_path}")
    cluster.run("disk", "remove", NODE, removed_path)
    assert not run_fsck(cluster, "--force-unfreeze")["deletes_frozen"]
    wait_until(lambda: run_fsck(cluster)["ok"], "repair and the deletion of the orphans")
    verify_objects(setup.s3, BUCKET, setup.objects)


def test_restored_copies_with_deferred_deletes_count_as_missing(
    create_cluster, paths, tmp_path: Path
) -> None:
    path = paths[-1]
    setup = DiskCluster(create_cluster, paths)
    cluster = setup.cluster
    lost_files = setup.list_files(path)
    cluster.run("metadata", "backup", "--output", tmp_path / "backup")
    # Repair replaces the absent disk's copies, and the node acknowledges their deletes.
    pulled_path = path.rename(path.with_suffix(".pulled"))
    wait_until(lambda: not setup.list_files(path), "the disk's copies are rebuilt")
    wait_until_settled(cluster)

    cluster.stop("archiver0", "archiver1")
    restore_voters(cluster, tmp_path / "backup")
    assert setup.list_files(path) == lost_files
    pulled_path.rename(path)
    setup.wait_for_state(path, "up")
    wait_until(lambda: not lost_files & list_stored_files(path), "the deferred deletes")
    assert not setup.list_files(path)

    cluster.start()
    wait_until(lambda: run_fsck(cluster)["ok"], "adoption and repair")
    verify_objects(setup.s3, BUCKET, setup.objects)


@pytest.mark.parametrize("restore", [restore_metadata, restore_voters])
def test_restore_finds_the_disks_added_since_the_backup(
    create_cluster, tmp_path: Path, restore
) -> None:
    cluster = create_cluster(rack_count=4, nodes_per_rack=1)
    objects = upload_blocks(cluster, [BLOCK_SIZE] * 20, BUCKET)
    cluster.run("metadata", "backup", "--output", tmp_path / "backup")
    for node in ("r0n0", "r1n0", "r2n0", "r3n0"):
        (tmp_path / node).mkdir()
        cluster.run("disk", "add", node, tmp_path / node)
        cluster.run("drain", node, "--disk", cluster.directory / node)
    wait_until(lambda: not any(cluster.directory.glob("*/pieces/*/*")), "the old disks are empty")

    late_path = tmp_path / NODE
    pulled_path = late_path.rename(tmp_path / "pulled")
    late_path.mkdir()
    wait_until(lambda: "absent" in cluster.run("disk", "list").stdout, "the disk to be absent")

    restore(cluster, tmp_path / "backup")
    cluster.start()
    wait_until(lambda: f"{late_path} " in cluster.run("disk", "list").stdout, "its record")
    report = run_fsck(cluster, "--force-unfreeze")
    problems = {entry["kind"]: entry["detail"] for entry in report["problems"]}
    assert report["deletes_frozen"] and f"{NODE} {late_path}" in problems["unfreeze_refused"]
    late_path.rename(tmp_path / "mount-point")
    pulled_path.rename(late_path)
    wait_until(lambda: run_fsck(cluster)["ok"], "the files to be adopted")
    verify_objects(cluster.create_s3_client(), BUCKET, objects)


def test_restore_under_a_running_node_whose_disk_was_replaced(
    create_cluster, paths, tmp_path: Path
) -> None:
    setup = DiskCluster(create_cluster, paths)
    cluster = setup.cluster
    cluster.run("metadata", "backup", "--output", tmp_path / "backup")
    paths[-1].rename(tmp_path / "pulled")
    paths[-1].mkdir()
    setup.wait_for_state(paths[-1], "absent")
    cluster.run("disk", "replace", NODE, paths[-1])
    setup.wait_for_state(paths[-1], "up")

    restore_voters(cluster, tmp_path / "backup")
    setup.wait_for_state(paths[-1], "up")
    assert not run_fsck(cluster, "--force-unfreeze")["deletes_frozen"]
    verify_objects(setup.s3, BUCKET, setup.objects)


def test_deletes_find_files_that_moved_to_another_disk_of_a_running_node(
    create_cluster, paths
) -> None:
    setup = DiskCluster(create_cluster, paths, quarantine="3d")
    for file in list_stored_files(paths[0]):
        target = paths[1] / file.relative_to(paths[0])
        target.parent.mkdir(exist_ok=True)
        file.rename(target)
    delete_objects(setup.s3, BUCKET, setup.objects)
    wait_until(lambda: not any(map(list_stored_files, paths)), "the files are deleted")


def test_a_reused_disk_does_not_bring_the_disks_of_its_previous_node(
    create_cluster, paths, tmp_path: Path
) -> None:
    setup = DiskCluster(create_cluster, paths)
    cluster = setup.cluster
    reused_path = tmp_path / "reused"
    reused_path.mkdir()
    wait_until((paths[0] / "disk-list").exists, "the disk list")
    shutil.copy(paths[0] / "disk-list", reused_path)
    cluster.run("disk", "add", "r2n0", reused_path)
    setup.fill_disks([reused_path])
    cluster.stop("r2n0")
    cluster.start()
    disks = cluster.run_json("disk", "list", "r2n0")["disks"]
    assert {Path(disk["path"]) for disk in disks} == {cluster.directory / "r2n0", reused_path}


def test_a_node_without_blocks_refuses_another_nodes_disk_after_a_restore(
    create_cluster, paths, tmp_path: Path
) -> None:
    cluster = create_cluster(rack_count=3, nodes_per_rack=1, node_disks={NODE: paths})
    cluster.run("metadata", "backup", "--output", tmp_path / "backup")
    restore_metadata(cluster, tmp_path / "backup")
    moved_path = paths[-1].rename(tmp_path / "moved")
    cluster.start()
    cluster.run("disk", "add", "r2n0", moved_path)
    wait_until(lambda: f"{moved_path} belongs to node_id=" in cluster.read_log("r2n0"), "refusal")
    disks = cluster.run_json("disk", "list", "r2n0")["disks"]
    assert [disk["index"] for disk in disks] == [0, None]
