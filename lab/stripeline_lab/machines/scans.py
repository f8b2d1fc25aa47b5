"""Checks the disks of a cluster that may still rebalance, compact or repair."""

import functools
from collections.abc import Collection, Mapping, Sequence
from pathlib import Path
from typing import NamedTuple

from ..admin import Stripe, StripePiece, parse_stripe
from ..block_content import is_packed
from ..checks.final_state import FinalState, FinalStateChecker
from ..checks.moves import COMMITTED_STATE_CHECKS
from ..checks.reed_solomon import DATA_COUNT
from ..checks.survival import REPLICA_COUNT
from ..errors import LabError
from ..file_events import CREATED, FileLog
from ..inventory import FileKey, StoredFile, parse_stored_file
from ..records import read_records
from ..workers import map_in_processes
from .machine import INVENTORY_FILE, SCAN_DIRECTORY_PREFIX, STRIPES_FILE

_MAX_OPEN_BLOCK_AGE_S = 600


class ScanResult(NamedTuple):
    stripes: list[Stripe]  # Of the first scan.
    state: FinalState
    transient_count: int  # Of the surplus or absent files that some scan did not find.


def check_scans(
    checker: FinalStateChecker, directories: Sequence[Path], rack_directories: Collection[Path]
) -> ScanResult:
    """A wrong byte or placement counts in any scan, a surplus or absent file only if in all.

    A scan and its listing are not atomic, so work in transit looks like a leak or a loss in one.
    """
    listings = sorted(
        listing
        for path in directories
        for listing in path.glob(f"{SCAN_DIRECTORY_PREFIX}*/{STRIPES_FILE}")
    )
    if not listings:
        raise LabError(f"no directory has the {STRIPES_FILE} of `machine inspect`")
    check_scan = functools.partial(_check_scan, checker, list(rack_directories))
    states = map_in_processes(check_scan, listings)
    findings = dict.fromkeys(violation for state in states for violation in state.violations)
    persistent_findings = set(findings).intersection(*(state.violations for state in states))
    states[-1].violations = [
        item
        for item in findings
        if item in persistent_findings or item.check in COMMITTED_STATE_CHECKS
    ]
    transient_count = len(findings) - len(states[-1].violations)
    return ScanResult(read_records(listings[0], parse_stripe), states[-1], transient_count)


def _check_scan(
    checker: FinalStateChecker, rack_directories: Sequence[Path], listing: Path
) -> FinalState:
    inventory = [
        file
        for path in rack_directories
        for file in read_records(path / listing.parent.name / INVENTORY_FILE, parse_stored_file)
    ]
    return checker.check_disks(read_records(listing, parse_stripe), inventory)


def exclude_open_blocks(state: FinalState, log: FileLog, current_tags: Collection[int]) -> None:
    """A packed block whose values are all deleted stays on its three disks until it is sealed."""
    oldest_time = log.events[-1].time - _MAX_OPEN_BLOCK_AGE_S
    new_keys = {item.key for item in log.events if item.kind == CREATED and item.time > oldest_time}

    def is_open_block(keys: Sequence[FileKey]) -> bool:
        return len(keys) == REPLICA_COUNT and all(
            key in new_keys
            and is_packed(bytes.fromhex(log.files[key].head))
            and not any(fragment.tag in current_tags for fragment in log.files[key].fragments)
            for key in keys
        )

    state.violations = [
        item
        for item in state.violations
        if item.check != "orphan" or not is_open_block(state.files_by_violation[item])
    ]


def list_unlisted_stripes(
    listed_stripes: Collection[Stripe], files: Mapping[FileKey, StoredFile]
) -> list[Stripe]:
    """Returns the data pieces of the other stripes that a recorded parity's manifest describes.

    Compaction retired them, or a piece moved after the recording. One that was never committed
    cannot hide an early delete: its parities are then orphans, or their deletes are violations.
    """
    listed_blocks = {
        tuple(
            files[piece.key].block_id for piece in stripe.pieces[:DATA_COUNT] if piece.key in files
        )
        for stripe in listed_stripes
    }
    longest_copies: dict[str, StoredFile] = {}
    for file in files.values():
        if file.length >= longest_copies.setdefault(file.block_id, file).length:
            longest_copies[file.block_id] = file
    return [
        Stripe(
            "",
            tuple(
                StripePiece(*longest_copies[block_id].key, length)
                for block_id, length in manifest
                if block_id in longest_copies
            ),
        )
        for manifest in {file.manifest for file in files.values() if file.manifest}
        if tuple(block_id for block_id, _ in manifest) not in listed_blocks
    ]
