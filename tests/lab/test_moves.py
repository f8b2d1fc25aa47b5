"""A move in transit at the settle timeout passes. Leaks, losses and late work are reported."""

import random
from collections.abc import Callable, Iterator
from pathlib import Path
from types import SimpleNamespace

import pytest

from stripeline_lab import verification
from stripeline_lab.admin import StripePiece
from stripeline_lab.checks.final_state import FinalStateChecker
from stripeline_lab.checks.moves import MOVE_TIMEOUT_S, REBALANCE_TIMEOUT_S
from stripeline_lab.dataset import Dataset
from stripeline_lab.inventory import InventoryScanner, corrupt_piece_file
from stripeline_lab.s3 import S3Access
from support.scripted_archival import (
    PARITY_NODES,
    RACKS,
    ScriptedArchival,
    format_frame,
    get_check_names,
)

SETTLE_TIMEOUT_S = 295
SCAN_INTERVAL_S = 10
LAST_SCAN_S = 300  # The first scan after the settle timeout.
DESTINATION = "r6n5"

Schedule = dict[float, Callable[[], object]]


class ScriptedMove:
    """The steps that move one copy to DESTINATION."""

    def __init__(self, archival: ScriptedArchival, source: StripePiece) -> None:
        self._archival = archival
        self.source = source
        self._content = archival.paths[source].read_bytes()
        self._piece = source._replace(node=DESTINATION, file_name="e" + source.file_name[1:])
        self.path = archival.directories[DESTINATION] / "incoming" / self._piece.file_name

    def create_file(self) -> None:
        self.path.touch()

    def write_half(self) -> None:
        self.path.write_bytes(self._content[: len(self._content) // 2])

    def finish_file(self) -> None:
        self.path.write_bytes(self._content)
        self.path = self.path.rename(self.path.parents[1] / "pieces" / self.path.name)

    def commit_move(self) -> None:
        self._archival.stripes = [
            stripe._replace(
                pieces=tuple(self._piece if item == self.source else item for item in stripe.pieces)
            )
            for stripe in self._archival.stripes
        ]

    def delete_source(self) -> None:
        self._archival.paths[self.source].unlink()

    def delete_destination(self) -> None:
        self.path.unlink()

    def schedule_steps(self, start_s: float, step_count: int = 5) -> Schedule:
        steps = [
            self.create_file,
            self.write_half,
            self.finish_file,
            self.commit_move,
            self.delete_source,
        ]
        return {start_s + index * SCAN_INTERVAL_S: steps[index] for index in range(step_count)}


class SettlingCluster:
    """Runs `wait_until_quiet` on a simulated clock, with one scan in each SCAN_INTERVAL_S."""

    def __init__(self, archival: ScriptedArchival) -> None:
        self.archival = archival
        self.time_s = 0.0
        self.down_disks: set[str] = set()
        self.max_overrun_s = MOVE_TIMEOUT_S

    def advance_clock(self, delay_s: float) -> None:
        self.time_s += SCAN_INTERVAL_S if delay_s else 0

    def run_checks(self, schedule: Schedule) -> set[str]:
        """Each action runs before the scan at its time."""
        archival = self.archival
        scanner = InventoryScanner(archival.directories)
        # An earlier transfer is in every scan before the last, so the wait does not end early.
        unfinished_path = archival.directories["r5n4"] / "incoming" / ("f" * 32)
        unfinished_path.touch()

        def scan_cluster():
            if self.time_s == LAST_SCAN_S:
                unfinished_path.unlink()
            stale_stripes = archival.stripes
            action = schedule.get(self.time_s)
            is_listing_stale = action and action() == "stale listing"
            return stale_stripes if is_listing_stale else archival.stripes, scanner.scan_disks()

        values = {value.tag: value for value in archival.values}
        self.checker = FinalStateChecker(values, set(values), RACKS, 4, (), self.down_disks)
        state = verification.wait_until_quiet(
            self.checker, scan_cluster, S3Access((), "", ""), Dataset([], []), [], SETTLE_TIMEOUT_S
        )
        return get_check_names(state.violations)


@pytest.fixture
def cluster(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[SettlingCluster]:
    cluster = SettlingCluster(ScriptedArchival(tmp_path, is_packed=True))
    clock = SimpleNamespace(monotonic=lambda: cluster.time_s, sleep=cluster.advance_clock)
    monkeypatch.setattr(verification, "time", clock)
    yield cluster
    assert (
        LAST_SCAN_S <= cluster.time_s <= LAST_SCAN_S + cluster.max_overrun_s + 2 * SCAN_INTERVAL_S
    )


@pytest.fixture(params=["replica", "data-piece", "parity"])
def move(cluster: SettlingCluster, request: pytest.FixtureRequest) -> ScriptedMove:
    archival = cluster.archival
    if request.param != "replica":
        archival.commit_stripe()
        archival.delete_spares()
    is_parity = request.param == "parity"
    return ScriptedMove(
        archival, archival.stripes[0].pieces[-1] if is_parity else archival.replicas[0][0]
    )


@pytest.mark.parametrize("start_s", [270, 280, 290, 300])
def test_move_passes_at_each_step(cluster, move, start_s: int) -> None:
    assert cluster.run_checks(move.schedule_steps(start_s)) == set()


@pytest.mark.parametrize("step_count", [2, 3])
def test_aborted_move_passes(cluster, move, step_count: int) -> None:
    schedule = move.schedule_steps(LAST_SCAN_S, step_count) | {340: move.delete_destination}
    assert cluster.run_checks(schedule) == set()


def test_file_that_never_names_its_block_is_an_orphan(cluster, move) -> None:
    assert cluster.run_checks({300: move.create_file, 310: move.delete_destination}) == {"orphan"}


@pytest.mark.parametrize("is_ending", [False, True])
def test_moves_pass_only_if_a_later_scan_is_clean(cluster, is_ending: bool) -> None:
    archival = cluster.archival
    move, next_move = (ScriptedMove(archival, archival.replicas[index][0]) for index in (0, 1))
    schedule = move.schedule_steps(280) | {
        320: lambda: (move.delete_source(), next_move.finish_file())
    }
    if is_ending:
        schedule[1000] = next_move.delete_source
    cluster.max_overrun_s = REBALANCE_TIMEOUT_S
    assert cluster.run_checks(schedule) == (set() if is_ending else {"orphan"})
    assert cluster.time_s >= 1000


def test_move_between_the_listing_and_the_scan_passes(cluster, move) -> None:
    def run_move() -> str:
        for step in move.schedule_steps(0).values():
            step()
        return "stale listing"

    assert cluster.run_checks({LAST_SCAN_S: run_move}) == set()


@pytest.mark.parametrize("step_count", [1, 2, 3, 4])
def test_move_that_stops_at_any_step_is_an_orphan(cluster, move, step_count: int) -> None:
    assert cluster.run_checks(move.schedule_steps(LAST_SCAN_S, step_count)) == {"orphan"}


@pytest.mark.parametrize("step_count", [1, 3])
def test_old_file_is_an_orphan_although_it_is_deleted_later(cluster, move, step_count: int) -> None:
    schedule = move.schedule_steps(200, step_count) | {310: move.delete_destination}
    assert cluster.run_checks(schedule) == {"orphan"}
    assert cluster.time_s == LAST_SCAN_S


def test_file_that_one_scan_misses_is_an_orphan(cluster, move) -> None:
    schedule = {300: move.create_file, 310: move.delete_destination, 320: move.finish_file}
    assert cluster.run_checks(schedule) == {"orphan"}


def test_move_does_not_hide_an_unfinished_file_that_stays(cluster, move) -> None:
    leaked_path = cluster.archival.directories["r1n0"] / "incoming" / ("d" * 32)
    assert cluster.run_checks(move.schedule_steps(300) | {290: leaked_path.touch}) == {"orphan"}


def test_source_that_is_deleted_first_is_missing(cluster, move) -> None:
    schedule = {300: move.delete_source, 320: move.finish_file, 330: move.commit_move}
    expected_check = "missing-piece" if cluster.archival.stripes else "missing-replica"
    assert expected_check in cluster.run_checks(schedule)


def test_damage_by_a_move_is_reported(cluster) -> None:
    move = ScriptedMove(cluster.archival, cluster.archival.replicas[0][0])
    schedule = move.schedule_steps(270) | {
        320: lambda: corrupt_piece_file(move.path, random.Random(1))
    }
    assert cluster.run_checks(schedule) == {"stored-bytes"}


def test_repair_gets_no_additional_time(cluster, move) -> None:
    cluster.down_disks.add(move.source.node)
    assert cluster.run_checks(move.schedule_steps(LAST_SCAN_S, 4)) == {"orphan"}


def test_spares_get_no_additional_time(cluster) -> None:
    cluster.archival.commit_stripe()
    assert cluster.run_checks({310: cluster.archival.delete_spares}) == {"orphan"}
    assert cluster.time_s == LAST_SCAN_S


@pytest.mark.parametrize("has_down_disk", [False, True])
def test_garbage_gets_no_additional_time(cluster, has_down_disk: bool) -> None:
    archival = cluster.archival
    value = archival.put_value()
    archival.values.append(value)
    pieces = archival.write_block(format_frame(value), PARITY_NODES[:3])
    if has_down_disk:
        cluster.down_disks.add(pieces.pop().node)
    schedule = {
        300: lambda: cluster.checker.current_tags.remove(value.tag),
        310: lambda: archival.delete_pieces(pieces),
    }
    assert cluster.run_checks(schedule) == {"orphan"}


def test_compaction_gets_no_additional_time(cluster) -> None:
    archival = cluster.archival
    schedule = {
        300: lambda: archival.write_block(archival.blocks[4], PARITY_NODES[:3]),
        310: lambda: archival.delete_pieces(archival.replicas[4]),
    }
    assert cluster.run_checks(schedule) == {"orphan"}
