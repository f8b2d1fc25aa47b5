"""Voters that return to file system snapshots, under a cluster that remembers later writes."""

import shutil
from pathlib import Path

import pytest

from conftest import ClusterFactory
from support.cluster import Cluster, wait_until
from support.fake_clock import FakeClock
from support.metalog_cluster import VOTERS, MetalogCluster
from support.objects import upload_objects, verify_objects
from support.storage import get_space, list_piece_files, run_fsck, wait_until_settled

A, B, C, D, E = VOTERS
BUCKET = "media"
SIZES = [100_000] * 10
WRITE_TIMEOUT_S = 600


class RollbackCluster:
    """A cluster with objects from before a snapshot of its voters."""

    def __init__(
        self, create_cluster: ClusterFactory, settings: str, is_settled: bool = True
    ) -> None:
        self.cluster: Cluster = create_cluster(rack_count=3, nodes_per_rack=1, settings=settings)
        self.disks = MetalogCluster(self.cluster)
        self.s3 = self.cluster.create_s3_client()
        self.s3.create_bucket(Bucket=BUCKET)
        self.old_objects = upload_objects(self.s3, BUCKET, SIZES, prefix="old-")
        # Otherwise later uploads use writes that the gateway has opened before the snapshot.
        if is_settled:
            wait_until(lambda: not get_space(self.cluster)["pending_copy_count"], "no open write")
            wait_until_settled(self.cluster)
        self.cluster.stop(*VOTERS)
        for name in VOTERS:
            self.disks.save_disk(name)

    def upload_new_objects(self) -> dict[str, bytes]:
        """Returns once a node has stored a mark from after the snapshot."""
        objects = upload_objects(self.s3, BUCKET, SIZES, prefix="new-")
        path = self.cluster.directory / "r0n0/history"
        for _ in range(2):
            contents = path.read_bytes()
            wait_until(lambda: path.read_bytes() != contents, "a later mark")
        return objects

    def roll_back(self, *names: str) -> None:
        for name in names:
            self.disks.restore_disk(name)

    def are_deletes_frozen(self) -> bool:
        return bool(self.cluster.run_json("status")["deletes_frozen"])


@pytest.mark.parametrize("restarted", [VOTERS, ()], ids=["voters-restart", "all-restart"])
def test_old_metadata_freezes_deletes(
    create_cluster: ClusterFactory, restarted: tuple[str, ...]
) -> None:
    # Without a quarantine, only the freeze protects the files.
    state = RollbackCluster(create_cluster, '[meta]\nquarantine = "0s"\n')
    cluster = state.cluster
    cluster.start()
    assert not state.are_deletes_frozen()
    old_files = set(list_piece_files(cluster))
    state.upload_new_objects()
    files = set(list_piece_files(cluster))
    cluster.stop(*restarted)
    state.roll_back(*VOTERS)
    cluster.start()

    wait_until(state.are_deletes_frozen, "the freeze")
    wait_until(lambda: run_fsck(cluster)["node_count"] == 3, "a check of every node")
    assert run_fsck(cluster)["problem_counts"] == {"orphan_file": len(files - old_files)}
    assert (
        set(list_piece_files(cluster)) == files and not get_space(cluster)["tombstoned_copy_count"]
    )
    cluster.run("metadata", "confirm")
    verify_objects(state.s3, BUCKET, state.old_objects)

    # One loss freezes deletes once, and an ordinary restart never does.
    assert not run_fsck(cluster, "--force-unfreeze")["deletes_frozen"]
    cluster.stop()
    cluster.start()
    assert not state.are_deletes_frozen()


@pytest.mark.parametrize("is_settled", [True, False], ids=["settled", "open-writes"])
def test_quarantine_keeps_the_files_of_an_undetected_rollback(
    create_cluster: ClusterFactory, tmp_path: Path, is_settled: bool
) -> None:
    state = RollbackCluster(create_cluster, "", is_settled)
    cluster = state.cluster
    cluster.start()
    old_files = set(list_piece_files(cluster))
    state.upload_new_objects()
    files = set(list_piece_files(cluster))
    cluster.stop()
    for path in cluster.directory.glob("*/history"):
        path.write_bytes(b"damaged")
    state.roll_back(*VOTERS)
    clock = FakeClock(cluster, tmp_path / "clock")
    clock.restart()
    if not is_settled:
        clock.set_offset(WRITE_TIMEOUT_S + 30)
        wait_until(lambda: not get_space(cluster)["pending_copy_count"], "the expiry of writes")
        wait_until_settled(cluster)
    assert run_fsck(cluster)["ok"] and not state.are_deletes_frozen()
    assert (
        set(list_piece_files(cluster)) == files and not get_space(cluster)["tombstoned_copy_count"]
    )

    cluster.stop(*VOTERS)
    cluster.initialize(rack_count=3, nodes_per_rack=1, settings='[meta]\nquarantine = "1s"\n')
    clock.restart(*VOTERS)
    wait_until(lambda: set(list_piece_files(cluster)) == old_files, "the end of the quarantine")


@pytest.mark.parametrize("is_last_disk_lost", [False, True])
def test_nodes_keep_four_voters_from_resuming_without_acknowledged_writes(
    create_cluster: ClusterFactory, is_last_disk_lost: bool
) -> None:
    state = RollbackCluster(
        create_cluster, '[meta]\nabsent_voter_timeout = "5s"\nrequire_all_voters = false\n'
    )
    cluster = state.cluster
    cluster.start()
    cluster.stop(C, D)
    new_objects = state.upload_new_objects()
    cluster.stop()
    state.roll_back(A, B)
    cluster.start("r0n0", A, B, C, D, wait=False)
    refusal = "a client has seen acknowledged writes"
    wait_until(lambda: any(refusal in cluster.read_log(name) for name in VOTERS), "the refusal")
    assert refusal in cluster.run("metadata", "status", check=False).stderr

    if is_last_disk_lost:
        shutil.rmtree(cluster.directory / E)
    cluster.start()
    assert state.are_deletes_frozen() == is_last_disk_lost
    if is_last_disk_lost:
        cluster.run("metadata", "confirm")
    verify_objects(state.s3, BUCKET, state.old_objects | ({} if is_last_disk_lost else new_objects))
