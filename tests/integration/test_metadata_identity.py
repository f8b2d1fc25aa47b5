"""A voter on the directory of another cluster or member."""

import shutil
from collections.abc import Iterator
from pathlib import Path

import pytest

from conftest import ClusterFactory
from support.cluster import wait_until
from support.metalog_cluster import VOTERS, MetalogCluster, run_metas

A, B, C, D, E = VOTERS
Clusters = tuple[MetalogCluster, MetalogCluster]


def get_marker_path(metas: MetalogCluster, name: str) -> Path:
    return metas.cluster.directory / "joined" / name


@pytest.fixture
def clusters(create_cluster: ClusterFactory, tmp_path: Path) -> Iterator[Clusters]:
    """Yields a running cluster, and a stopped one with a backup and a later generation."""
    with run_metas(create_cluster) as own:
        own.put("own")
        with run_metas(create_cluster) as other:
            other.cluster.run("metadata", "backup", "--output", tmp_path / "backup")
            markers = [get_marker_path(metas, name) for metas in (own, other) for name in VOTERS]
            wait_until(lambda: all(path.exists() and path.read_text() for path in markers), "IDs")
        yield own, other


def replace_directory(metas: MetalogCluster, name: str, source: Path) -> None:
    metas.wipe(name)
    shutil.copytree(source, metas.get_directory(name), ignore=shutil.ignore_patterns("etcd"))


def expect_refusal(metas: MetalogCluster, name: str, cause: str) -> None:
    assert metas.processes.pop(name).wait(timeout=120) == 1
    assert cause in metas.cluster.read_log(name).splitlines()[-1]


def test_foreign_directory_and_backup_are_refused(clusters: Clusters, tmp_path: Path) -> None:
    own, other = clusters
    own.kill(A)
    for source, cause in [(other.get_directory(A), "cluster"), (own.get_directory(B), "member")]:
        own.kill(B)
        replace_directory(own, A, source)
        own.start(A, B, wait=False)
        expect_refusal(own, A, f"belongs to another {cause}")

    own.wipe(A)
    restore = ("metadata", "restore", "--name", A, "--from", tmp_path / "backup")
    assert "the backup belongs to another cluster" in own.cluster.run(*restore, check=False).stderr
    own.start(A)
    assert all(own.has_key(name, "own") for name in VOTERS)


@pytest.mark.parametrize("has_live_quorum", [True, False])
def test_other_voters_refuse_a_new_machine_with_a_foreign_directory(
    clusters: Clusters, has_live_quorum: bool
) -> None:
    own, other = clusters
    own.kill(*((A, B) if has_live_quorum else VOTERS))
    get_marker_path(own, A).unlink()
    replace_directory(own, A, other.get_directory(A))
    own.start(*(name for name in VOTERS if name not in own.processes), wait=False)
    expect_refusal(own, A, "belongs to another cluster")
    assert get_marker_path(own, A).read_text() == ""

    own.wipe(A)
    own.start(A)
    assert all(own.has_key(name, "own") for name in VOTERS)


def test_forced_recovery_does_not_choose_between_clusters(clusters: Clusters) -> None:
    own, other = clusters
    own.kill()
    get_marker_path(own, A).unlink()
    replace_directory(own, A, other.get_directory(A))
    own.wipe(C)
    get_marker_path(own, C).unlink()
    own.start(A, B, C, wait=False)

    def force_recovery() -> str:
        result = own.cluster.run("metadata", "force-recover", "--accept-data-loss", check=False)
        assert result.returncode != 0
        return result.stderr

    wait_until(lambda: "belongs to another cluster" in force_recovery(), "the refusal")
    own.start(D, E, wait=False)
    expect_refusal(own, A, "belongs to another cluster")


def test_voters_that_started_on_empty_mounts_name_the_remedy(clusters: Clusters) -> None:
    own, other = clusters
    own.kill()
    # New machines that have formed another cluster before their disks were mounted.
    for name in VOTERS:
        shutil.copy(get_marker_path(other, name), get_marker_path(own, name))
    own.start(*VOTERS, wait=False)
    for name in VOTERS:
        expect_refusal(own, name, f"according to {get_marker_path(own, name)}")
        get_marker_path(own, name).unlink()
    own.start(*VOTERS)
    assert all(own.has_key(name, "own") for name in VOTERS)
