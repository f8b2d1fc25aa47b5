"""Runs fault schedules of the deterministic simulation.

STRIPELINE_SIMULATION_FIRST_SEED and STRIPELINE_SIMULATION_SEED_COUNT select other schedules.
"""

import json
import os
import re
import subprocess
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import pytest

from support.cluster import BINARY_DIRECTORY

DEFAULT_SEED_COUNT = 200
ROLLBACK_SEED_DIVISOR = 2  # These schedules are longer.
GROUP_SEED_DIVISOR = 10
LIFECYCLE_SEED_DIVISOR = 50
MOVE_SEED_DIVISOR = 50
MAX_BUG_SEED = 3000
THREAD_COUNT = min(os.cpu_count() or 1, 16)
EXPECTED_EVENTS = [
    "append",
    "read",
    "stripe_committed",
    "deleted_block_committed",
    "attempt_aborted",
    "commit_unanswered",
    "session_abandoned",
    "abandoned_capacity_released",
    "flow_resumed",
    "task_repeated",
    "early_takeover",
    "request_duplicated",
    "replica_copied",
    "piece_rebuilt",
    "spare_adopted",
    "hot_replica_added",
    "hot_replica_ended",
    "DropHotReplicasRequest",
    "CancelTasksRequest",
    "ShortenCopyRequest",
    "RetireStripeRequest",
    "piece_shared_with_new_stripe",
    "block_merged",
    "bit_flip",
    "fault_rollback",
]
EXPECTED_ROLLBACK_EVENTS = [
    "restore",
    "restore_of_later_backup",
    "rollback_with_marks",
    "rollback_without_marks",
    "loss_detected",
    "unfreeze",
    "file_kept",
    "file_adopted",
    "block_rebuilt_by_fsck",
    "piece_shared_with_new_stripe",
    "block_merged",
    "upload_expired",
    "fsck_stale_check",
    "fsck_unfreeze_refused",
]
EXPECTED_GROUP_EVENTS = [
    "stripe_outside_root",
    "fault_outside_root",
    "piece_rebuilt",
    "RetireStripeRequest",
    "copy_across_groups",
    "writer_met_intent",
    "bucket_deleted",
    "bucket_reopened",
    "listing_checked",
]
EXPECTED_GROUP_ROLLBACK_EVENTS = [
    "rollback_of_root",
    "rollback_outside_root",
    "rollback_of_all_groups",
    "restore",
    "loss_detected",
    "unfreeze",
]
EXPECTED_MOVE_EVENTS = [
    "move_completed",
    "move_cancelled",
    "part_moved",
    "fault_at_change_of_owner",
    "fault_at_batch",
    "ApplyReleasesRequest",
]


def run_schedule(seed: int, *options: str) -> dict[str, Any]:
    command = [str(BINARY_DIRECTORY / "fault_simulation"), str(seed), *options]
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == 0, f"seed={seed}: {result.stderr}"
    outcome: dict[str, Any] = json.loads(result.stdout)
    return outcome


def run_schedules(seeds: range, *options: str) -> dict[int, dict[str, Any]]:
    with ThreadPoolExecutor(THREAD_COUNT) as pool:
        return dict(zip(seeds, pool.map(lambda seed: run_schedule(seed, *options), seeds)))


@pytest.mark.parametrize("has_rollbacks", [False, True], ids=["faults", "rollbacks"])
def test_fault_schedules_keep_every_invariant_and_converge(has_rollbacks: bool) -> None:
    first_seed = int(os.environ.get("STRIPELINE_SIMULATION_FIRST_SEED", 1))
    seed_count = int(os.environ.get("STRIPELINE_SIMULATION_SEED_COUNT", DEFAULT_SEED_COUNT))
    if has_rollbacks:
        seeds = range(first_seed, first_seed + seed_count // ROLLBACK_SEED_DIVISOR)
        outcomes = run_schedules(seeds, "--rollbacks")
    else:
        outcomes = run_schedules(range(first_seed, first_seed + seed_count))
    event_counts: Counter[str] = Counter()
    for outcome in outcomes.values():
        event_counts.update(outcome["event_counts"])
    print(dict(event_counts))
    assert {seed: item["violation"] for seed, item in outcomes.items() if item["violation"]} == {}
    if seed_count >= DEFAULT_SEED_COUNT:
        expected_events = EXPECTED_ROLLBACK_EVENTS if has_rollbacks else EXPECTED_EVENTS
        assert [event for event in expected_events if event_counts[event] == 0] == []


@pytest.mark.parametrize(
    "options, seed_divisor, expected_events",
    [
        ([], GROUP_SEED_DIVISOR, EXPECTED_GROUP_EVENTS),
        (["--rollbacks"], GROUP_SEED_DIVISOR, EXPECTED_GROUP_ROLLBACK_EVENTS),
        (["--moves"], MOVE_SEED_DIVISOR, EXPECTED_MOVE_EVENTS),
        (["--moves", "--rollbacks"], MOVE_SEED_DIVISOR, ["move_completed", "unfreeze"]),
    ],
    ids=["faults", "rollbacks", "moves", "moves-and-rollbacks"],
)
def test_fault_schedules_with_several_metadata_groups(
    options: list[str], seed_divisor: int, expected_events: list[str]
) -> None:
    first_seed = int(os.environ.get("STRIPELINE_SIMULATION_FIRST_SEED", 1))
    seed_count = int(os.environ.get("STRIPELINE_SIMULATION_SEED_COUNT", DEFAULT_SEED_COUNT))
    event_counts: Counter[str] = Counter()
    for group_count in [2, 3]:
        seeds = range(first_seed, first_seed + seed_count // seed_divisor)
        outcomes = run_schedules(seeds, "--groups", str(group_count), *options)
        for outcome in outcomes.values():
            event_counts.update(outcome["event_counts"])
        violations = {seed: item["violation"] for seed, item in outcomes.items()}
        assert {seed: text for seed, text in violations.items() if text} == {}, f"{group_count=}"
    if seed_count >= DEFAULT_SEED_COUNT:
        assert [event for event in expected_events if event_counts[event] == 0] == []


@pytest.mark.parametrize("options", ["--groups 1", "--groups 2 --moves"])
def test_fault_schedules_with_expiration_and_undelete(options: str) -> None:
    first_seed = int(os.environ.get("STRIPELINE_SIMULATION_FIRST_SEED", 1))
    seed_count = int(os.environ.get("STRIPELINE_SIMULATION_SEED_COUNT", DEFAULT_SEED_COUNT))
    seeds = range(first_seed, first_seed + seed_count // LIFECYCLE_SEED_DIVISOR)
    outcomes = run_schedules(seeds, "--lifecycle", *options.split())
    assert {seed: item["violation"] for seed, item in outcomes.items() if item["violation"]} == {}
    if seed_count >= DEFAULT_SEED_COUNT:
        events = {event for outcome in outcomes.values() for event in outcome["event_counts"]}
        assert {"object_expired", "object_undeleted", "retained_object_purged"} <= events


def test_a_seed_reproduces_its_schedule() -> None:
    outcomes = run_schedules(range(1, 11))
    assert run_schedules(range(1, 11)) == outcomes
    assert len({outcome["trace_hash"] for outcome in outcomes.values()}) == len(outcomes)
    assert run_schedules(range(1, 4), "--rollbacks") == run_schedules(range(1, 4), "--rollbacks")


@pytest.mark.parametrize(
    "bug, expected_violation",
    [
        ("delete-parity-after-timeout", "copy in use|not durable"),
        ("delete-spares-before-commit", "copy in use"),
        ("acknowledge-before-sync", "not durable"),
        ("skip-fingerprint-check", "wrong bytes"),
        ("exceed-granted-rate", "cap exceeded"),
        ("send-after-lease", "lease bound"),
        ("ignore-retransmissions", "lease bound"),
        ("retry-as-new-request", "was undone"),
        ("never-purge-copies", "no convergence"),
        ("never-abort-attempts", "no convergence"),
        ("take-over-unexpired-lease", "earlier epoch still has a leader"),
        ("lead-after-deposition", "outlasts its leadership"),
    ],
)
def test_planted_bug_is_caught(bug: str, expected_violation: str) -> None:
    verify_first_violation(expected_violation, "--bug", bug)


@pytest.mark.parametrize(
    "bug",
    [
        "skip-quarantine",
        "ignore-delete-conditions",
        "ignore-heartbeat-gaps",
        "expire-as-client-abort",
    ],
)
def test_planted_deletion_bug_is_caught(bug: str) -> None:
    verify_first_violation("destroyed an acknowledged write", "--rollbacks", "--bug", bug)


@pytest.mark.parametrize(
    "bug, expected_violation",
    [
        ("remove-intent-without-abort", "after its source changed"),
        ("skip-emptiness-check", "bucket"),
        ("list-root-only", "listing"),
    ],
)
def test_planted_bug_across_groups_is_caught(bug: str, expected_violation: str) -> None:
    verify_first_violation(expected_violation, "--groups", "2", "--bug", bug)


@pytest.mark.parametrize(
    "bug, expected_violation",
    [
        ("drop-last-batch", "a move has changed names"),
        ("apply-batch-out-of-order", "a move has changed names|no convergence"),
        ("take-back-complete-move", "two owners"),
        ("ignore-slot-coverage", "listing|bucket"),
        ("drop-foreign-releases", "owner"),
        ("release-moved-extents", "a file that another group needs"),
    ],
)
def test_planted_bug_in_a_move_is_caught(bug: str, expected_violation: str) -> None:
    options = ["--groups", "2", "--moves", "--bug", bug]
    verify_first_violation(expected_violation, *options, batch_size=2)


def verify_first_violation(
    expected_violation: str, *options: str, batch_size: int = THREAD_COUNT
) -> None:
    for first_seed in range(1, MAX_BUG_SEED, batch_size):
        outcomes = run_schedules(range(first_seed, first_seed + batch_size), *options)
        for seed, outcome in outcomes.items():
            if outcome["violation"]:
                assert re.search(expected_violation, outcome["violation"]), f"seed={seed}"
                return
    pytest.fail(f"no violation in {MAX_BUG_SEED} schedules")
