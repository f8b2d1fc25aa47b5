"""Checks a quiet cluster's disks: parity, placement, full protection and no orphans."""

from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

from ..admin import Stripe
from ..block_content import LITERAL, Fragment, rebuild_payload
from ..dataset import Value
from ..inventory import FileKey, StoredFile, compute_digest
from ..workers import map_in_processes
from . import Violation
from .coverage import Coverage, list_committed_fragments
from .reed_solomon import DATA_COUNT, PARITY_COUNT, PIECE_COUNT, encode_parities
from .survival import REPLICA_COUNT

# A stripe's data files, each with its committed length.
_Members = tuple[tuple[StoredFile, int], ...]
_MAX_HOT_REPLICAS = REPLICA_COUNT - 1


@dataclass
class FinalState:
    violations: list[Violation] = field(default_factory=list)
    # The surplus or absent files of a violation, or the remaining ones of a missing replica.
    files_by_violation: dict[Violation, Sequence[FileKey]] = field(default_factory=dict)
    # Of the values in the stripes, and of those among them that a key still holds.
    archived_bytes: int = 0
    live_archived_bytes: int = 0
    # Of the stripes' pieces and any other copies of their blocks, except hot replicas.
    archived_allocated_bytes: int = 0
    # Files that a fault corrupted or whose disk is down for good, and that are not yet replaced.
    unrepaired_files: list[FileKey] = field(default_factory=list)

    @property
    def unrepaired_file_count(self) -> int:
        return len(self.unrepaired_files)

    def add_violation(self, check: str, detail: str, files: Sequence[FileKey] = ()) -> None:
        self.violations.append(Violation(check, detail))
        self.files_by_violation[self.violations[-1]] = files


class _Piece(NamedTuple):
    """A file that a stripe lists."""

    file: StoredFile
    length: int
    is_compacting: bool

    def list_fragments(self) -> list[Fragment]:
        return list_committed_fragments(self.file, self.length)


def _has_fingerprints(members: _Members) -> bool:
    """Whether the data files' fingerprints are those of their blocks as written and committed."""
    return all(
        file.fingerprint and file.length == length and not file.damaged_fragments
        for file, length in members
    )


def _compute_parity_digests(members: _Members) -> list[str]:
    """Returns the parities' fingerprints if `members` have theirs, else their SHA-256."""
    if _has_fingerprints(members):
        fingerprints = [bytes.fromhex(file.fingerprint) for file, _ in members]
        return [parity.hex() for parity in encode_parities(fingerprints)]
    blocks = [
        rebuild_payload(file.fragments, bytes.fromhex(file.framing))[:length]
        for file, length in members
    ]
    return [compute_digest(parity) for parity in encode_parities(blocks)]


@dataclass
class FinalStateChecker:
    """Can be called repeatedly until the cluster is quiet; it encodes each stripe once."""

    values: Mapping[int, Value]  # Every value ever written, by tag.
    current_tags: Collection[int]  # The values that the keys hold now.
    racks: Mapping[str, str]  # Each node's rack.
    max_pieces_per_rack: int
    corrupted_files: Collection[str] = ()
    down_disks: Collection[str] = ()
    _parity_digests: dict[_Members, list[str]] = field(default_factory=dict)

    def check_disks(self, stripes: Sequence[Stripe], files: Sequence[StoredFile]) -> FinalState:
        state = FinalState()
        files_by_key = {file.key: file for file in files}
        hot_keys = self._check_hot_replicas(stripes, files_by_key, state)
        files = [file for file in files if file.key not in hot_keys]
        members = {}
        for stripe in stripes:
            self._check_placement(stripe, state)
            if self._check_presence(stripe, files_by_key, state):
                members[stripe] = tuple(
                    (files_by_key[piece.key], piece.length) for piece in stripe.pieces[:DATA_COUNT]
                )
        new_members = [items for items in members.values() if items not in self._parity_digests]
        self._parity_digests.update(
            zip(new_members, map_in_processes(_compute_parity_digests, new_members))
        )
        for stripe, items in members.items():
            parities = [files_by_key[piece.key] for piece in stripe.pieces[DATA_COUNT:]]
            self._check_stripe_content(stripe, items, parities, state)
        pieces = [
            _Piece(files_by_key[piece.key], piece.length, stripe.is_compacting)
            for stripe in stripes
            for piece in stripe.pieces
            if piece.key in files_by_key
        ]
        self._measure_stripes(pieces, files, state)
        self._check_replicas(pieces, files, state)
        return state

    def _check_hot_replicas(
        self, stripes: Iterable[Stripe], files: Mapping[FileKey, StoredFile], state: FinalState
    ) -> set[FileKey]:
        """Returns the listed copies of data pieces, up to two of each. Any other is an orphan."""
        keys = set()
        for stripe in [stripe for stripe in stripes if stripe.hot_replicas]:
            data_keys = [piece.key for piece in stripe.pieces[:DATA_COUNT] if piece.key in files]
            allowed_counts = Counter({files[key].block: _MAX_HOT_REPLICAS for key in data_keys})
            for replica in stripe.hot_replicas:
                file = files.get(replica.key)
                if file is None or file.disk in self.down_disks or not allowed_counts[file.block]:
                    continue
                allowed_counts[file.block] -= 1
                keys.add(file.key)
                if file.name not in self.corrupted_files:
                    fragments = list_committed_fragments(file, replica.length)
                    self._check_data_file(file, fragments, state)
        return keys

    def _list_current_values(self) -> list[Value]:
        return [self.values[tag] for tag in self.current_tags]

    def _measure_stripes(
        self, pieces: Sequence[_Piece], files: Iterable[StoredFile], state: FinalState
    ) -> None:
        coverage = Coverage((True, piece.list_fragments()) for piece in pieces)
        state.archived_bytes = coverage.count_bytes(self.values.values())
        state.live_archived_bytes = coverage.count_bytes(self._list_current_values())
        blocks = {piece.file.block for piece in pieces}
        keys = {piece.file.key for piece in pieces}
        state.archived_allocated_bytes = sum(
            file.allocated_bytes
            for file in files
            if file.key in keys or (file.block in blocks and file.disk not in self.down_disks)
        )

    def _check_placement(self, stripe: Stripe, state: FinalState) -> None:
        nodes = [piece.node for piece in stripe.pieces]
        racks = [self.racks.get(node) for node in nodes]
        if (
            len(nodes) != PIECE_COUNT
            or len(set(nodes)) != PIECE_COUNT
            or max(Counter(racks).values()) > self.max_pieces_per_rack
            or len(set(racks[DATA_COUNT:])) != PARITY_COUNT
        ):
            state.add_violation(
                "placement",
                f"stripe={stripe.stripe_id} nodes={nodes}: expected 14 nodes, at most "
                f"{self.max_pieces_per_rack} in a rack, and the last four on distinct racks",
            )

    def _is_written(self, fragment: Fragment) -> bool:
        value = self.values.get(fragment.tag)
        return fragment.offset == LITERAL or (
            value is not None and fragment.offset + fragment.length <= value.size
        )

    def _check_presence(
        self, stripe: Stripe, files: Mapping[FileKey, StoredFile], state: FinalState
    ) -> bool:
        """Returns whether all 14 files exist, and each data file holds only written values."""
        present_count = 0
        for index, piece in enumerate(stripe.pieces):
            if (file := files.get(piece.key)) is None:
                cause = "is absent"
            elif file.length < piece.length:
                cause = f"is too short: length={file.length} expected={piece.length}"
            elif index < DATA_COUNT and not (
                (fragments := list_committed_fragments(file, piece.length))
                and all(map(self._is_written, fragments))
            ):
                cause = "holds bytes of no written value"
            else:
                present_count += 1
                continue
            state.add_violation(
                "missing-piece",
                f"stripe={stripe.stripe_id} index={index} node={piece.node} "
                f"file={piece.file_name} {cause}",
                [piece.key] if file is None else [],
            )
        return present_count == PIECE_COUNT

    def _check_stripe_content(
        self, stripe: Stripe, members: _Members, parities: Sequence[StoredFile], state: FinalState
    ) -> None:
        for file, length in members:
            self._check_data_file(file, list_committed_fragments(file, length), state)
        has_fingerprints = _has_fingerprints(members)
        for file, expected_digest in zip(parities, self._parity_digests[members]):
            digest = file.fingerprint if has_fingerprints else file.digest
            if not self._count_if_unrepaired(file, state) and digest != expected_digest:
                state.add_violation(
                    "parity",
                    f"stripe={stripe.stripe_id} node={file.node} file={file.name} "
                    "differs from the parity of the original bytes",
                )

    def _count_if_unrepaired(self, file: StoredFile, state: FinalState) -> bool:
        if file.name in self.corrupted_files or file.disk in self.down_disks:
            state.unrepaired_files.append(file.key)
        return file.name in self.corrupted_files

    def _check_data_file(
        self, file: StoredFile, fragments: Iterable[Fragment], state: FinalState
    ) -> None:
        if self._count_if_unrepaired(file, state):
            return
        for fragment in fragments:
            if fragment in file.damaged_fragments or not self._is_written(fragment):
                state.add_violation(
                    "stored-bytes",
                    f"node={file.node} file={file.name} differs from the written bytes: "
                    f"{fragment} {self.values.get(fragment.tag)}",
                )

    def _check_replicas(
        self, pieces: Sequence[_Piece], files: Iterable[StoredFile], state: FinalState
    ) -> None:
        """Checks the files outside stripes: three for each byte that is current and in none."""
        piece_locations = {(piece.file.disk, piece.file.name) for piece in pieces}
        others = [file for file in files if (file.disk, file.name) not in piece_locations]
        # The containers are indexes: the pieces, then the other files.
        coverage = Coverage(
            enumerate(
                [
                    *(piece.list_fragments() for piece in pieces),
                    *(file.fragments for file in others),
                ]
            )
        )
        needed_blocks = set()
        compacting_blocks = {piece.file.block for piece in pieces if piece.is_compacting}
        for value, _, indexes in coverage.list_segments(self._list_current_values()):
            holders = [others[index - len(pieces)] for index in indexes if index >= len(pieces)]
            if len(holders) < len(indexes):
                if any(pieces[index].is_compacting for index in indexes if index < len(pieces)):
                    compacting_blocks.update(file.block for file in holders)
                continue
            if len({file.node for file in holders}) < REPLICA_COUNT:
                locations = [f"{file.disk}/{file.name}" for file in holders]
                state.add_violation(
                    "missing-replica",
                    f"key={value.key} files={locations}",
                    [file.key for file in holders if file.disk not in self.down_disks],
                )
            needed_blocks.update(_choose_needed_blocks(self._drop_deleted_blocks(holders)))
        copies = defaultdict(list)
        for file in others:
            copies[file.block].append(file)
        for block, block_files in copies.items():
            expected_count = REPLICA_COUNT if block in needed_blocks else 0
            self._check_copies(block_files, expected_count, block in compacting_blocks, state)

    def _drop_deleted_blocks(self, holders: list[StoredFile]) -> list[StoredFile]:
        """Omits blocks that are left only on down disks, if another block has all its replicas."""
        copy_counts = Counter(file.block for file in holders if file.disk not in self.down_disks)
        if max(copy_counts.values(), default=0) < REPLICA_COUNT:
            return holders
        return [file for file in holders if file.block in copy_counts]

    def _check_copies(
        self, files: list[StoredFile], expected_count: int, is_compacting: bool, state: FinalState
    ) -> None:
        reachable_files = [file for file in files if file.disk not in self.down_disks]
        if len(reachable_files) > expected_count:
            tags = [fragment.tag for fragment in files[0].fragments]
            key = next((self.values[tag].key for tag in tags if tag in self.values), None)
            state.add_violation(
                "unfinished-compaction" if is_compacting else "orphan",
                f"{key=} {expected_count=} files={[f'{file.disk}/{file.name}' for file in files]}",
                [file.key for file in reachable_files],
            )
        if expected_count:
            for file in reachable_files if len(reachable_files) >= REPLICA_COUNT else files:
                current = [item for item in file.fragments if item.tag in self.current_tags]
                self._check_data_file(file, current, state)


def _choose_needed_blocks(holders: Sequence[StoredFile]) -> list[tuple[str, str]]:
    """Returns the blocks that may be the one in which a range of a value is committed.

    An append that was repeated elsewhere leaves the range in a second packed block. Blocks with the
    same values, though, are duplicates, and one is enough.
    """
    copy_counts = Counter(file.block for file in holders)
    if len(copy_counts) == 1:
        return list(copy_counts)
    blocks_by_content = {
        frozenset(fragment[1:] for fragment in file.fragments): file.block
        for file in sorted(holders, key=lambda file: (copy_counts[file.block], file.block))
    }
    return list(blocks_by_content.values())
