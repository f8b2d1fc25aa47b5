"""Old and empty metadata disks, with and without a live quorum."""

import shutil
import signal
from collections.abc import Iterator

import pytest

from conftest import ClusterFactory
from support.cluster import wait_until
from support.metalog_cluster import VOTERS, MetalogCluster, run_metas
from support.restore import wait_for_reachable_voters

A, B, C, D, E = VOTERS
FORCE_RECOVER = ("metadata", "force-recover", "--accept-data-loss")
# Shorter than the time for which assert_unavailable observes the voters.
SHORT_WAIT = '[meta]\nabsent_voter_timeout = "2s"\n'
FOUR_VOTERS_RESUME = "require_all_voters = false\n"


@pytest.fixture(params=["", FOUR_VOTERS_RESUME], ids=["default", "four-voters-resume"])
def quorum_setting(request: pytest.FixtureRequest) -> str:
    return str(request.param)


@pytest.fixture
def metas(create_cluster: ClusterFactory, quorum_setting: str) -> Iterator[MetalogCluster]:
    with run_metas(create_cluster, settings=SHORT_WAIT + quorum_setting) as running:
        yield running


def save_old_disks(metas: MetalogCluster, *names: str) -> None:
    metas.kill(*names)
    for name in names:
        metas.save_disk(name)
    metas.start(*names)


def assert_all_have_keys(metas: MetalogCluster, *keys: str) -> None:
    for name in metas.processes:
        assert all(metas.has_key(name, key) for key in keys), name
        assert metas.read(name, "/frozen") == "0"


def start_required_voters(
    metas: MetalogCluster, quorum_setting: str, fourth: str, fifth: str
) -> None:
    if quorum_setting == FOUR_VOTERS_RESUME:
        metas.start(fourth)
        return
    metas.start(fourth, wait=False)
    wait_for_reachable_voters(metas.cluster, 4)
    metas.assert_unavailable(*metas.processes)
    metas.start(fifth)


def test_lost_write_schedule_keeps_the_write(metas: MetalogCluster, quorum_setting: str) -> None:
    save_old_disks(metas, E)
    metas.kill(C, D)
    metas.put("second")
    metas.kill(A, B, E)
    metas.restore_disk(E)
    metas.start(C, D, E, wait=False)
    metas.assert_unavailable(C, D, E)
    start_required_voters(metas, quorum_setting, A, B)
    assert_all_have_keys(metas, "first", "second")


def test_old_disk_cannot_complete_a_quorum_of_running_members(
    metas: MetalogCluster, quorum_setting: str
) -> None:
    save_old_disks(metas, E)
    metas.send_signal(signal.SIGSTOP, C, D)
    metas.put("second", A, B, E)
    metas.kill(A, B, E)
    metas.restore_disk(E)
    metas.start(E, wait=False)
    metas.send_signal(signal.SIGCONT, C, D)
    metas.assert_unavailable(C, D, E)
    start_required_voters(metas, quorum_setting, B, A)
    assert_all_have_keys(metas, "first", "second")


@pytest.mark.parametrize("damage", ["wiped", "rolled-back"])
@pytest.mark.parametrize("has_live_quorum", [True, False])
def test_two_damaged_disks_lose_nothing(
    metas: MetalogCluster, damage: str, has_live_quorum: bool
) -> None:
    save_old_disks(metas, A, B)
    if not has_live_quorum:
        metas.kill(C, D)  # E will hold the only copy of the write.
    metas.put("second")
    metas.kill(*((A, B) if has_live_quorum else (A, B, E)))
    for name in (A, B):
        metas.wipe(name) if damage == "wiped" else metas.restore_disk(name)
    stopped = [name for name in reversed(VOTERS) if name not in metas.processes]
    metas.start(*stopped)
    assert_all_have_keys(metas, "first", "second")

    # The damaged members count again.
    metas.kill(D, E)
    metas.put("third")


@pytest.mark.parametrize(
    ("wiped", "setting"),
    [
        ((A,), FOUR_VOTERS_RESUME),
        ((A, B), FOUR_VOTERS_RESUME),
        ((), "require_all_voters = true\n"),
        ((), ""),
    ],
)
def test_two_damaged_disks_wait_for_the_absent_voter(
    create_cluster: ClusterFactory, wiped: tuple[str, ...], setting: str
) -> None:
    with run_metas(create_cluster, settings=SHORT_WAIT + setting) as metas:
        save_old_disks(metas, A, B)
        metas.kill(C, D)
        metas.put("second")
        metas.kill()
        metas.restore_disk(A)
        metas.restore_disk(B)
        metas.wipe(*wiped)
        metas.start(A, B, C, D, wait=False)
        metas.assert_unavailable(A, B, C, D)
        assert "Start every voter" in metas.cluster.run("metadata", "status", check=False).stderr
        metas.start(E)
        assert_all_have_keys(metas, "first", "second")


@pytest.mark.parametrize("is_forced", [False, True])
def test_default_cold_start_without_one_voter_needs_an_operator(
    create_cluster: ClusterFactory, is_forced: bool
) -> None:
    with run_metas(create_cluster, settings=SHORT_WAIT) as metas:
        metas.kill()
        metas.start(A, B, C, D, wait=False)
        wait_for_reachable_voters(metas.cluster, 4)
        metas.assert_unavailable(A, B, C, D)
        assert (
            " ".join(FORCE_RECOVER) in metas.cluster.run("metadata", "status", check=False).stderr
        )
        if is_forced:
            metas.cluster.run(*FORCE_RECOVER)
        else:
            metas.wipe(E)
            metas.start(E)
        assert metas.has_key(A, "first")
        assert metas.read(A, "/frozen") == str(int(is_forced))


def test_cold_start_resumes_without_one_voter_if_configured(create_cluster: ClusterFactory) -> None:
    with run_metas(create_cluster, settings="[meta]\n" + FOUR_VOTERS_RESUME) as metas:
        metas.kill()
        metas.start(A, B, C, D)
        assert_all_have_keys(metas, "first")


def test_wiped_cluster_is_not_taken_for_a_new_one(metas: MetalogCluster) -> None:
    metas.kill()
    metas.wipe(*VOTERS)
    metas.start(*VOTERS, wait=False)
    metas.assert_unavailable(*VOTERS)
    assert "voters_with_data=0" in metas.cluster.run("metadata", "status", check=False).stderr


def test_three_reinstalled_machines_need_a_forced_recovery(metas: MetalogCluster) -> None:
    refused = metas.cluster.run(*FORCE_RECOVER, check=False)
    assert refused.returncode != 0 and "refused" in refused.stderr
    assert metas.has_key(D, "first")
    metas.kill()
    metas.wipe(A, B, C)
    shutil.rmtree(metas.cluster.directory / "joined")
    metas.start(A, B, C, D, wait=False)
    metas.assert_unavailable(A, B, C, D)
    assert metas.cluster.run("metadata", "force-recover", check=False).returncode != 0

    assert metas.cluster.run_json(*FORCE_RECOVER)["source"] == D
    metas.start(E)
    metas.kill()
    metas.start(*VOTERS)
    for name in VOTERS:
        assert metas.has_key(name, "first")
        assert metas.read(name, "/frozen") == "1"


def test_member_with_entries_lost_in_a_forced_recovery_keeps_a_copy(metas: MetalogCluster) -> None:
    metas.kill(D, E)
    metas.put("second")
    metas.kill()
    metas.wipe(C)
    metas.start(C, D, E, wait=False)
    wait_until(lambda: metas.cluster.run(*FORCE_RECOVER, check=False).returncode == 0, "recovery")
    metas.put("third")
    metas.start(A)
    assert metas.has_key(A, "third") and not metas.has_key(A, "second")
    assert (metas.get_directory(A) / "diverged/CURRENT").exists()


def test_unknown_format_version_is_refused(metas: MetalogCluster) -> None:
    metas.kill(A)
    record_path = metas.get_directory(A) / "MEMBER"
    record = record_path.read_bytes()
    assert record.startswith(b"\x08\x01")  # format_version = 1
    record_path.write_bytes(b"\x08\x63" + record[2:])
    metas.start(A, wait=False)
    assert metas.processes[A].wait() != 0
    assert "format_version=99 supported_version=1" in metas.cluster.read_log(A)
