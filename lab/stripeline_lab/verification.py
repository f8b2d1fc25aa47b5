"""The checks that need only clients, disks and the list of stripes, on any cluster."""

import logging
import math
import time
from collections import Counter
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence
from typing import Any

from .admin import Stripe
from .bulk_transfer import FINAL_PHASE, read_objects
from .checks import Violation
from .checks.final_state import FinalState, FinalStateChecker
from .checks.linearizability import check_history
from .checks.moves import MoveTracker, Scan
from .dataset import Dataset
from .history import Operation, index_values_by_key
from .inventory import StoredFile
from .s3 import S3Access

_LOGGER = logging.getLogger(__name__)
_MAX_LISTED_VIOLATIONS_PER_CHECK = 20
_SETTLE_POLL_S = 2.0


def read_final_values(
    access: S3Access, dataset: Dataset, history: Sequence[Operation], all_keys: bool
) -> list[Operation]:
    """Reads all keys, or those that `history` writes, which settles each failed write's outcome."""
    versions = index_values_by_key(dataset, history)
    keys = (
        versions.keys()
        if all_keys
        else {operation.key for operation in history if operation.kind != "get"}
    )
    return read_objects(access, [versions[key] for key in keys])


def get_current_tags(dataset: Dataset, history: Sequence[Operation]) -> set[int]:
    """Returns the value of each key, as loaded or as last returned by `read_final_values`."""
    tags_by_key = {value.key: value.tag for value in dataset.list_values()}
    tags_by_key.update(
        (operation.key, operation.tag)
        for operation in history
        if operation.phase == FINAL_PHASE and not operation.error
    )
    return set(tags_by_key.values())


def create_final_state_checker(
    dataset: Dataset,
    history: Sequence[Operation],
    racks: Mapping[str, str],
    max_pieces_per_rack: int,
    corrupted_files: Collection[str] = (),
    down_disks: Collection[str] = (),
) -> FinalStateChecker:
    """`history` must end with the result of `read_final_values`."""
    values = {
        value.tag: value
        for versions in index_values_by_key(dataset, history).values()
        for value in versions
    }
    return FinalStateChecker(
        values,
        values.keys() & get_current_tags(dataset, history),
        racks,
        max_pieces_per_rack,
        corrupted_files,
        down_disks,
    )


def wait_until_quiet(
    checker: FinalStateChecker,
    scan_cluster: Callable[[], tuple[Sequence[Stripe], Sequence[StoredFile]]],
    access: S3Access,
    dataset: Dataset,
    history: list[Operation],
    timeout_s: float,
) -> FinalState:
    """Gives repair and garbage collection `timeout_s` to finish; what remains is a violation.

    If only moves are in transit at the timeout, waits for rebalancing to end.
    Appends its own reads to `history`.
    """

    def generate_scans() -> Iterator[Scan]:
        while True:
            stripes, files = scan_cluster()
            state = checker.check_disks(stripes, files)
            yield Scan(time.monotonic(), state, files)
            if state.violations:
                _LOGGER.info(
                    "not quiet yet: %s, the first is %s: %.200s",
                    dict(Counter(violation.check for violation in state.violations)),
                    *state.violations[0],
                )
            time.sleep(_SETTLE_POLL_S)
            if any(operation.error and operation.kind != "get" for operation in history):
                # A write that timed out may have taken effect since the last read.
                history.extend(read_final_values(access, dataset, history, all_keys=False))
                checker.current_tags = checker.values.keys() & get_current_tags(dataset, history)

    tracker = MoveTracker(checker.down_disks)
    deadline = time.monotonic() + timeout_s
    scans = generate_scans()
    while (scan := next(scans)).state.violations:
        tracker.record_scan(scan)
        if scan.time > deadline:
            scan.state.violations = tracker.exclude_moves(scan, scans)
            break
    return scan.state


def check_clients(
    dataset: Dataset, history: Sequence[Operation], clock_tolerance_s: float = 0.0
) -> list[Violation]:
    initial_tags = {value.key: value.tag for value in dataset.list_values()}
    violations = check_history(history, initial_tags, clock_tolerance_s)
    return violations + [
        Violation("unreadable", f"key={operation.key} {operation.error}")
        for operation in history
        if operation.phase == FINAL_PHASE and operation.error
    ]


def summarize_latency(operations: Sequence[Operation]) -> dict[str, Any]:
    """Times count from scheduled arrival. A failed request is infinitely slow."""
    return summarize_latencies(
        math.inf if operation.error else (operation.end_time - operation.scheduled_time) * 1000
        for operation in operations
    )


def summarize_latencies(values_ms: Iterable[float]) -> dict[str, Any]:
    latencies_ms = sorted(values_ms)
    summary: dict[str, Any] = {"count": len(latencies_ms), "errors": latencies_ms.count(math.inf)}
    for name, fraction in (("p50_ms", 0.5), ("p99_ms", 0.99), ("p999_ms", 0.999), ("max_ms", 1)):
        summary[name] = (
            round(latencies_ms[math.ceil(fraction * len(latencies_ms)) - 1], 2)
            if latencies_ms
            else None
        )
    return summary


def summarize_checks(
    history: Sequence[Operation], violations: Sequence[Violation]
) -> dict[str, Any]:
    """Returns the report's keys on errors and violations."""
    counts: Counter[str] = Counter()
    listed_violations = []
    for check, detail in violations:
        counts[check] += 1
        if counts[check] <= _MAX_LISTED_VIOLATIONS_PER_CHECK:
            listed_violations.append(f"{check}: {detail}")
    failures = [operation for operation in history if operation.error]
    return {
        "read_errors": sum(operation.kind == "get" for operation in failures),
        "write_errors": sum(operation.kind != "get" for operation in failures),
        "wrong_reads": counts["wrong-bytes"] + counts["linearizability"],
        "violation_counts": counts,
        "promise_violations": listed_violations,
    }
