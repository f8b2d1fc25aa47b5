"""A cold start resumes although the promise of one voter takes longer than the first timeout."""

from collections.abc import Callable
from pathlib import Path

import pytest

from support.cluster import Cluster
from support.metalog_cluster import VOTERS, MetalogCluster, run_metas
from support.preload import build_preload_library
from support.restore import wait_for_reachable_voters

A, B, C, D, E = VOTERS


def start_slow_voter(metas: MetalogCluster, name: str, promise_ms: int, directory: Path) -> None:
    """Starts `name` while no other voter runs, and then delays the two syncs of each promise."""
    build_preload_library("slow_sync.c", directory / "slow_sync.so")
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("LD_PRELOAD", str(directory / "slow_sync.so"))
        patch.setenv("SLOW_SYNC_FILE", str(directory / "delay"))
        metas.start(name, wait=False)
    wait_for_reachable_voters(metas.cluster, 1)
    (directory / "delay").write_text(str(promise_ms // 2))


# A is the first proposer. After 3 s a voter reports its disk as stalled.
@pytest.mark.parametrize(("slow_voter", "promise_ms"), [(A, 2500), (D, 4000)])
def test_cold_start_resumes(
    create_cluster: Callable[..., Cluster], tmp_path: Path, slow_voter: str, promise_ms: int
) -> None:
    with run_metas(create_cluster) as metas:
        metas.kill()
        start_slow_voter(metas, slow_voter, promise_ms, tmp_path)
        metas.start(*(name for name in VOTERS if name != slow_voter), wait=False)
        metas.put("second")
        assert metas.has_key(B, "first")


def test_forced_recovery_keeps_the_log_of_the_slow_voter(
    create_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    with run_metas(create_cluster) as metas:
        metas.kill(A, B)
        metas.put("second")
        metas.kill()
        metas.wipe(C)
        start_slow_voter(metas, D, 2500, tmp_path)
        metas.start(A, B, C, wait=False)
        wait_for_reachable_voters(metas.cluster, 4)
        metas.cluster.run("metadata", "force-recover", "--accept-data-loss")
        assert metas.has_key(A, "second")
