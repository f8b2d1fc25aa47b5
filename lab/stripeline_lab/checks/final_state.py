"""Checks a quiet cluster's disks: parity, placement, full protection and no orphans."""

from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Mapping, Sequence
from dataclasses import dataclass, field

from ..admin import Stripe
from ..dataset import Value, generate_content
from ..inventory import DIGEST_OF_VALUE, StoredFile, compute_digest
from ..workers import map_in_processes
from . import Violation
from .reed_solomon import DATA_COUNT, PARITY_COUNT, PIECE_COUNT, encode_parities
from .survival import REPLICA_COUNT

_Members = tuple[Value, ...]


@dataclass
class FinalState:
    violations: list[Violation] = field(default_factory=list)
    stripe_members: list[_Members] = field(default_factory=list)
    # Of the stripes' pieces and any other copies of their values.
    archived_allocated_bytes: int = 0
    # Files that a fault corrupted or whose disk is down for good, and that are not yet replaced.
    unrepaired_file_count: int = 0

    def add_violation(self, check: str, detail: str) -> None:
        self.violations.append(Violation(check, detail))


def _compute_parity_digests(members: _Members) -> list[str]:
    blocks = [generate_content(value.tag, value.size) for value in members]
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
        unclaimed_files = {(file.node, file.name): file for file in files}
        complete_stripes = []
        for stripe in stripes:
            self._check_placement(stripe, state)
            if pieces := self._claim_pieces(stripe, unclaimed_files, state):
                complete_stripes.append((stripe, pieces))
                state.stripe_members.append(
                    tuple(self.values[piece.tag] for piece in pieces[:DATA_COUNT])
                )
        new_members = [
            members for members in state.stripe_members if members not in self._parity_digests
        ]
        self._parity_digests.update(
            zip(new_members, map_in_processes(_compute_parity_digests, new_members))
        )
        for (stripe, pieces), members in zip(complete_stripes, state.stripe_members):
            self._check_stripe_content(stripe, pieces, members, state)
        archived_tags = {
            file.tag for file in files if (file.node, file.name) not in unclaimed_files
        }
        compacting_tags = {
            piece.tag
            for stripe, pieces in complete_stripes
            if stripe.is_compacting
            for piece in pieces
        }
        self._check_replicas(unclaimed_files.values(), archived_tags, compacting_tags, state)
        return state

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

    def _claim_pieces(
        self, stripe: Stripe, files: dict[tuple[str, str], StoredFile], state: FinalState
    ) -> list[StoredFile] | None:
        """Takes a stripe's files out of `files`. Returns None unless all are identified."""
        pieces = []
        for index, piece in enumerate(stripe.pieces):
            file = files.pop(piece, None)
            if file is None or (index < DATA_COUNT and file.tag not in self.values):
                state.add_violation(
                    "missing-piece",
                    f"stripe={stripe.stripe_id} index={index} node={piece.node} "
                    f"file={piece.file_name} {'holds no written value' if file else 'is absent'}",
                )
            else:
                pieces.append(file)
        return pieces if len(pieces) == PIECE_COUNT else None

    def _check_stripe_content(
        self, stripe: Stripe, pieces: Sequence[StoredFile], members: _Members, state: FinalState
    ) -> None:
        state.archived_allocated_bytes += sum(piece.allocated_bytes for piece in pieces)
        for piece in pieces[:DATA_COUNT]:
            self._check_value_file(piece, state)
        for piece, digest in zip(pieces[DATA_COUNT:], self._parity_digests[members]):
            if not self._count_if_unrepaired(piece, state) and piece.digest != digest:
                state.add_violation(
                    "parity",
                    f"stripe={stripe.stripe_id} node={piece.node} file={piece.name} "
                    "differs from the parity of the original bytes",
                )

    def _count_if_unrepaired(self, file: StoredFile, state: FinalState) -> bool:
        state.unrepaired_file_count += (
            file.name in self.corrupted_files or file.disk in self.down_disks
        )
        return file.name in self.corrupted_files

    def _check_value_file(self, file: StoredFile, state: FinalState) -> None:
        value = self.values[file.tag]
        if not self._count_if_unrepaired(file, state) and (
            file.digest != DIGEST_OF_VALUE or file.length != value.size
        ):
            state.add_violation(
                "stored-bytes",
                f"node={file.node} file={file.name} differs from "
                f"key={value.key}: length={file.length} size={value.size}",
            )

    def _check_replicas(
        self,
        files: Iterable[StoredFile],
        archived_tags: Collection[int],
        compacting_tags: Collection[int],
        state: FinalState,
    ) -> None:
        """Checks the files outside stripes: three for each current value that is not archived."""
        files_by_tag = defaultdict(list)
        for file in files:
            files_by_tag[file.tag].append(file)
        for tag in files_by_tag.keys() | set(self.current_tags):
            is_replicated = tag in self.current_tags and tag not in archived_tags
            expected_count = REPLICA_COUNT if is_replicated else 0
            reachable_files = [
                file for file in files_by_tag[tag] if file.disk not in self.down_disks
            ]
            key = self.values[tag].key if tag in self.values else None
            locations = [f"{file.node}/{file.name}" for file in files_by_tag[tag]]
            if len(reachable_files) > expected_count:
                state.add_violation(
                    "unfinished-compaction" if tag in compacting_tags else "orphan",
                    f"{key=} {expected_count=} files={locations}",
                )
            if len({file.node for file in files_by_tag[tag]}) < expected_count:
                state.add_violation("missing-replica", f"{key=} files={locations}")
            if tag in archived_tags:
                state.archived_allocated_bytes += sum(
                    file.allocated_bytes for file in reachable_files
                )
            if is_replicated:
                is_repaired = len(reachable_files) >= REPLICA_COUNT
                for file in reachable_files if is_repaired else files_by_tag[tag]:
                    self._check_value_file(file, state)
