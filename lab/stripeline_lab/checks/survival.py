"""Replays file events and checks promises 1 and 3 after every delete.

The unit is a range of a value, so the check is the same whether a block holds part of an object or
many, and when compaction moves them to another block.

A file that a fault destroyed still counts as present: that loss is one of the two that a block
must survive, and the product cannot know of it at once.
"""

import itertools
import math
from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Mapping, Sequence
from dataclasses import dataclass
from typing import NamedTuple

from ..admin import Stripe
from ..block_content import Fragment
from ..dataset import Value
from ..file_events import CREATED, DELETED, INITIAL, FileLog
from ..history import Operation
from ..inventory import FileKey, StoredFile
from . import Violation
from .coverage import Coverage, list_committed_fragments
from .linearizability import group_by_key
from .reed_solomon import DATA_COUNT, PARITY_COUNT, encode_parities

REPLICA_COUNT = 3

LiveIntervals = Mapping[Value, tuple[float, float]]


@dataclass(eq=False)
class ResolvedStripe:
    pieces: list[list[FileKey]]  # For each of the 14, every file that ever held it.
    fragments: list[Fragment]


def resolve_stripes(
    stripes: Iterable[Stripe], files: Mapping[FileKey, StoredFile]
) -> list[ResolvedStripe]:
    """Finds the copies of each stripe's data, and the files that start as its parities must."""
    files_by_head = defaultdict(list)
    for file in files.values():
        files_by_head[file.head].append(file)
    resolved_stripes = {}
    for stripe in stripes:
        pieces = stripe.pieces[:DATA_COUNT]
        data = [(files[piece.key], piece.length) for piece in pieces if piece.key in files]
        identity = tuple(file.block for file, _ in data)
        if len(data) < DATA_COUNT or identity in resolved_stripes:
            continue
        copies = [
            [
                copy.key
                for copy in files_by_head[file.head]
                if copy.block == file.block and copy.length >= length
            ]
            for file, length in data
        ]
        for head in encode_parities([bytes.fromhex(file.head) for file, _ in data]):
            copies.append([file.key for file in files_by_head[head.hex()]])
        fragments = [item for entry in data for item in list_committed_fragments(*entry)]
        resolved_stripes[identity] = ResolvedStripe(copies, fragments)
    return list(resolved_stripes.values())


def compute_live_intervals(
    loaded_values: Iterable[Value], history: Iterable[Operation]
) -> LiveIntervals:
    """Returns the time in which each value is certainly its key's current value."""
    writes = group_by_key(operation for operation in history if operation.kind != "get")
    loads = [Operation("put", *value, -math.inf, -math.inf, -math.inf) for value in loaded_values]
    intervals = {}
    for put in itertools.chain(loads, *writes.values()):
        if put.kind == "put" and not put.error:
            intervals[Value(put.key, put.tag, put.size)] = (
                put.end_time,
                min(
                    (
                        other.start_time
                        for other in writes.get(put.key, [])
                        if other is not put and (other.error or other.end_time > put.start_time)
                    ),
                    default=math.inf,
                ),
            )
    return intervals


def _count_pieces_after_worst_loss(holders: Sequence[Collection[str]]) -> int:
    """Returns how many pieces remain after the loss of the two nodes that cost the most."""
    sole_holders = Counter(next(iter(nodes)) for nodes in holders if len(nodes) == 1)
    pairs = Counter(frozenset(nodes) for nodes in holders if len(nodes) == 2)
    worst_loss = max(
        [
            sum(count for _, count in sole_holders.most_common(2)),
            *(count + sum(sole_holders[node] for node in pair) for pair, count in pairs.items()),
        ]
    )
    return sum(1 for nodes in holders if nodes) - worst_loss


class _Group(NamedTuple):
    """The ranges of values that are in exactly these files and stripes."""

    files: list[FileKey]
    stripes: list[ResolvedStripe]
    values: list[Value]


def _list_groups(
    log: FileLog, stripes: Iterable[ResolvedStripe], values: Iterable[Value]
) -> list[_Group]:
    contents: list[tuple[FileKey | ResolvedStripe, Sequence[Fragment]]] = [
        (key, file.fragments) for key, file in log.files.items()
    ]
    contents += [(stripe, stripe.fragments) for stripe in stripes]
    values_by_containers = defaultdict(list)
    for segment in Coverage(contents).list_segments(values):
        values_by_containers[segment.containers].append(segment.value)
    return [
        _Group(
            [item for item in containers if isinstance(item, tuple)],
            [item for item in containers if isinstance(item, ResolvedStripe)],
            group_values,
        )
        for containers, group_values in values_by_containers.items()
    ]


class _Replay:
    def __init__(self, groups: Iterable[_Group], racks: Mapping[str, str]) -> None:
        self._racks = racks
        self.present_files: set[FileKey] = set()
        self.groups_in: dict[FileKey | ResolvedStripe, list[_Group]] = defaultdict(list)
        self._stripes_of: dict[FileKey, set[ResolvedStripe]] = defaultdict(set)
        for group in groups:
            for key in group.files:
                self.groups_in[key].append(group)
            for stripe in group.stripes:
                self.groups_in[stripe].append(group)
                for key in itertools.chain(*stripe.pieces):
                    self._stripes_of[key].add(stripe)

    def get_holders(self, files: Iterable[FileKey]) -> set[str]:
        return {node for node, _ in self.present_files.intersection(files)}

    def has_parities_on_distinct_racks(self, stripe: ResolvedStripe) -> bool:
        choices = [
            {self._racks[node] for node in self.get_holders(files)}
            for files in stripe.pieces[DATA_COUNT:]
        ]
        return any(len(set(racks)) == PARITY_COUNT for racks in itertools.product(*choices))

    def is_stripe_safe(self, stripe: ResolvedStripe) -> bool:
        holders = [self.get_holders(files) for files in stripe.pieces]
        return _count_pieces_after_worst_loss(holders) >= DATA_COUNT

    def find_fatal_loss(self, group: _Group) -> tuple[str, ...] | None:
        """Returns at most two nodes without which the group can be neither read nor decoded."""
        own_holders = self.get_holders(group.files)
        if len(own_holders) >= REPLICA_COUNT or any(map(self.is_stripe_safe, group.stripes)):
            return None
        stripes = [[self.get_holders(files) for files in stripe.pieces] for stripe in group.stripes]
        other_nodes = set().union(*itertools.chain(*stripes)) - own_holders
        extra_count = min(2 - len(own_holders), len(other_nodes))
        for extra_nodes in itertools.combinations(sorted(other_nodes), extra_count):
            lost = own_holders.union(extra_nodes)
            if all(sum(1 for nodes in holders if nodes - lost) < DATA_COUNT for holders in stripes):
                return tuple(sorted(lost))
        return None

    def list_groups_at_risk(self, key: FileKey) -> list[_Group]:
        """Returns the groups that the delete of a file may have left unprotected."""
        return self.groups_in[key] + [
            group
            for stripe in self._stripes_of[key]
            if not self.is_stripe_safe(stripe)
            for group in self.groups_in[stripe]
        ]


def check_survival(
    log: FileLog,
    stripes: Iterable[ResolvedStripe],
    live_intervals: LiveIntervals,
    racks: Mapping[str, str],
    corrupted_files: Collection[str] = (),
) -> list[Violation]:
    """`racks` maps each node to its rack. `stripes` holds every stripe ever committed."""
    groups = _list_groups(log, stripes, live_intervals)
    replay = _Replay(groups, racks)
    violations: dict[tuple[str, Value], str] = {}

    def find_live_value(group: _Group, time: float) -> Value | None:
        for value in group.values:
            if live_intervals[value][0] <= time < live_intervals[value][1]:
                return value
        return None

    def check_groups(groups: Iterable[_Group], time: float, cause: str) -> None:
        for group in groups:
            if (value := find_live_value(group, time)) and (
                lost := replay.find_fatal_loss(group)
            ) is not None:
                violations.setdefault(("two-loss-survival", value), f"{cause}; lost with {lost}")

    replay.present_files.update(event.key for event in log.events if event.kind == INITIAL)
    check_groups(groups, -math.inf, "as loaded")
    for event in log.events:
        if event.kind == CREATED:
            replay.present_files.add(event.key)
        if event.kind != DELETED or event.name in corrupted_files:
            continue
        replay.present_files.remove(event.key)
        cause = f"node={event.node} deleted file={event.name} at time={event.time:.3f}"
        for group in replay.groups_in[event.key]:
            if (
                (value := find_live_value(group, event.time))
                and len(replay.get_holders(group.files)) < REPLICA_COUNT
                and not any(map(replay.has_parities_on_distinct_racks, group.stripes))
            ):
                violations.setdefault(
                    ("early-delete", value),
                    f"{cause} without four parities of a committed stripe on distinct racks",
                )
        check_groups(replay.list_groups_at_risk(event.key), event.time, cause)
    return [
        Violation(check, f"key={value.key} tag={value.tag}: {detail}")
        for (check, value), detail in violations.items()
    ]
