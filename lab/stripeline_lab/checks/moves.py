"""Distinguishes a move in transit from a leak, by following its files over several scans.

Rebalancing starts on a timer and may outlast any settle timeout. A move has one file too many, from
its first byte until its source is deleted. A scan is not atomic, so it can also miss the moving
copy. In a single scan these look like an orphan and a loss.

A block is clean in a scan if it is on a reachable disk and none of its files is unrepaired or in a
violation. A violation at the settle timeout was a move if its block was clean before the timeout,
and is clean again within MOVE_TIMEOUT_S of the violation's start. Garbage, spare replicas, repairs
and the new blocks of a compaction meet at most one of these conditions, so they are reported. So is
a file that never names its block. The moves must also end: a run needs a scan without any
violation, within REBALANCE_TIMEOUT_S of the settle timeout.
"""

import logging
import math
from collections.abc import Collection, Iterator, Sequence
from typing import NamedTuple

from ..inventory import FileKey, StoredFile
from . import Violation
from .final_state import FinalState

_LOGGER = logging.getLogger(__name__)
MOVE_TIMEOUT_S = 60.0
REBALANCE_TIMEOUT_S = 1800.0
_MISSING_FILE_CHECKS = ("missing-piece", "missing-replica")
_MOVE_CHECKS = ("orphan", *_MISSING_FILE_CHECKS)
COMMITTED_STATE_CHECKS = ("placement", "parity", "stored-bytes")


class Scan(NamedTuple):
    time: float
    state: FinalState
    files: Sequence[StoredFile]


class MoveTracker:
    """Call `record_scan` for each scan up to the settle timeout, then `exclude_moves` once."""

    def __init__(self, down_disks: Collection[str]) -> None:
        self._down_disks = down_disks
        self._block_ids: dict[FileKey, str] = {}  # An unfinished file may not name its block yet.
        self._ever_clean_blocks: set[str] = set()
        self._has_scan = False
        # These two describe the latest scan. A violation of the first scan started at -inf.
        self._violation_start_times: dict[FileKey, float] = {}
        self._clean_blocks: set[str] = set()

    def record_scan(self, scan: Scan) -> None:
        self._block_ids.update((file.key, file.block_id) for file in scan.files if file.block_id)
        start_time = scan.time if self._has_scan else -math.inf
        self._has_scan = True
        self._violation_start_times = {
            key: self._violation_start_times.get(key, start_time)
            for keys in scan.state.files_by_violation.values()
            for key in keys
        }
        self._clean_blocks = {
            file.block_id for file in scan.files if file.disk not in self._down_disks
        } - self._get_block_ids([*self._violation_start_times, *scan.state.unrepaired_files])
        self._ever_clean_blocks |= self._clean_blocks

    def exclude_moves(self, last_scan: Scan, later_scans: Iterator[Scan]) -> list[Violation]:
        """Returns the violations of `last_scan` that were no moves, and any damage by the moves."""
        files = last_scan.state.files_by_violation
        movable_blocks = set(self._ever_clean_blocks)
        deadlines = {
            violation: min(self._violation_start_times[key] for key in keys) + MOVE_TIMEOUT_S
            for violation, keys in files.items()
            if keys and violation.check in _MOVE_CHECKS
        }
        pending = {item for item, deadline in deadlines.items() if last_scan.time <= deadline}
        violations = list(last_scan.state.violations)
        clean: set[Violation] = set()
        scan = last_scan
        has_clean_scan = False
        while pending := {
            item for item in pending if self._get_block_ids(files[item]) <= movable_blocks
        }:
            scan = next(later_scans)
            self.record_scan(scan)
            has_clean_scan |= not scan.state.violations
            previously_clean = clean
            clean = {item for item in pending if self._are_files_clean(files[item])}
            # A scan misses a file that is renamed while it runs, so one clean scan is no proof.
            moves = clean & previously_clean
            for violation in moves:
                _LOGGER.info("was a move in transit: %s: %s", *violation)
            pending = (clean - moves) | {
                item
                for item in pending - clean
                if scan.time <= deadlines[item]
                and not (item.check in _MISSING_FILE_CHECKS and item in scan.state.violations)
            }
            violations = [item for item in violations if item not in moves]
            violations += [
                item
                for item in scan.state.violations
                if item.check in COMMITTED_STATE_CHECKS and item not in violations
            ]
        while not violations and not has_clean_scan:
            if scan.time > last_scan.time + REBALANCE_TIMEOUT_S:
                return scan.state.violations
            scan = next(later_scans)
            has_clean_scan = not scan.state.violations
        return violations

    def _get_block_ids(self, keys: Collection[FileKey]) -> set[str]:
        return {self._block_ids[key] for key in keys if key in self._block_ids}

    def _are_files_clean(self, keys: Collection[FileKey]) -> bool:
        return (
            all(key in self._block_ids for key in keys)
            and self._violation_start_times.keys().isdisjoint(keys)
            and self._get_block_ids(keys) <= self._clean_blocks
        )
