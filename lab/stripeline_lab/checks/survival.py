"""Replays file events and checks promises 1 and 3 after every delete.

A file that a fault destroyed still counts as present: that loss is one of the two that a block
must survive, and the product cannot know of it at once.
"""

import itertools
import math
from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Mapping, Sequence

from ..admin import Stripe
from ..dataset import Value
from ..file_events import CREATED, DELETED, INITIAL, FileEvent
from ..history import Operation
from . import Violation
from .linearizability import group_by_key
from .reed_solomon import DATA_COUNT, PARITY_COUNT, encode_parity_tags

REPLICA_COUNT = 3

# The tags of a stripe's 14 pieces.
StripeTags = tuple[int, ...]


def resolve_stripe_tags(stripes: Iterable[Stripe], events: Iterable[FileEvent]) -> list[StripeTags]:
    """Names each stripe's data by content, and derives what its parities must start with."""
    tags_by_name = {event.name: event.tag for event in events}
    data_tags = {
        tuple(tags_by_name.get(piece.file_name, 0) for piece in stripe.pieces[:DATA_COUNT])
        for stripe in stripes
    }
    return [(*tags, *encode_parity_tags(tags)) for tags in data_tags if all(tags)]


def compute_live_intervals(
    loaded_values: Iterable[Value], history: Iterable[Operation]
) -> dict[int, tuple[float, float]]:
    """Returns, by tag, the time in which a value is certainly its key's current value."""
    writes = group_by_key(operation for operation in history if operation.kind != "get")
    loads = [Operation("put", *value, -math.inf, -math.inf, -math.inf) for value in loaded_values]
    intervals = {}
    for put in itertools.chain(loads, *writes.values()):
        if put.kind == "put" and not put.error:
            intervals[put.tag] = (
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


class _Replay:
    def __init__(self, stripes: Iterable[StripeTags], racks: Mapping[str, str]) -> None:
        self._racks = racks
        self.files: dict[int, dict[str, str]] = defaultdict(dict)  # tag -> file name -> node
        self.stripes_of: dict[int, list[StripeTags]] = defaultdict(list)
        for stripe in stripes:
            for tag in stripe:
                self.stripes_of[tag].append(stripe)

    def get_holders(self, tag: int) -> set[str]:
        return set(self.files[tag].values())

    def has_parities_on_distinct_racks(self, stripe: StripeTags) -> bool:
        choices = [
            {self._racks[node] for node in self.get_holders(tag)} for tag in stripe[DATA_COUNT:]
        ]
        return any(len(set(racks)) == PARITY_COUNT for racks in itertools.product(*choices))

    def is_stripe_safe(self, stripe: StripeTags) -> bool:
        holders = [self.get_holders(tag) for tag in stripe]
        return _count_pieces_after_worst_loss(holders) >= DATA_COUNT

    def find_fatal_loss(self, tag: int) -> tuple[str, ...] | None:
        """Returns at most two nodes without which the value can be neither read nor decoded."""
        own_holders = self.get_holders(tag)
        if len(own_holders) >= REPLICA_COUNT:
            return None
        stripes = [[self.get_holders(piece) for piece in stripe] for stripe in self.stripes_of[tag]]
        other_nodes = set().union(*itertools.chain(*stripes)) - own_holders
        extra_count = min(2 - len(own_holders), len(other_nodes))
        for extra_nodes in itertools.combinations(sorted(other_nodes), extra_count):
            lost = own_holders.union(extra_nodes)
            if all(sum(1 for nodes in holders if nodes - lost) < DATA_COUNT for holders in stripes):
                return tuple(sorted(lost))
        return None

    def list_values_at_risk(self, tag: int) -> set[int]:
        """Returns the values that a delete of a file with `tag` may have left unprotected."""
        if not self.stripes_of[tag]:
            return {tag}
        return {
            member
            for stripe in self.stripes_of[tag]
            if not self.is_stripe_safe(stripe)
            for member in stripe[:DATA_COUNT]
        }


def check_survival(
    events: Sequence[FileEvent],
    stripes: Iterable[StripeTags],
    live_intervals: Mapping[int, tuple[float, float]],
    racks: Mapping[str, str],
    corrupted_files: Collection[str] = (),
) -> list[Violation]:
    """`racks` maps each node to its rack. `stripes` holds every stripe ever committed."""
    replay = _Replay(stripes, racks)
    violations: dict[tuple[str, int], str] = {}

    def is_live(tag: int, time: float) -> bool:
        start_time, end_time = live_intervals.get(tag, (math.inf, math.inf))
        return start_time <= time < end_time

    for event in events:
        if event.kind == INITIAL:
            replay.files[event.tag][event.name] = event.node
    for tag in live_intervals:
        if is_live(tag, -math.inf) and (lost := replay.find_fatal_loss(tag)) is not None:
            violations["two-loss-survival", tag] = f"as loaded, it is lost with {lost}"
    for event in events:
        if event.kind == CREATED:
            replay.files[event.tag][event.name] = event.node
        if event.kind != DELETED or event.name in corrupted_files:
            continue
        del replay.files[event.tag][event.name]
        cause = f"node={event.node} deleted file={event.name} at time={event.time:.3f}"
        if (
            is_live(event.tag, event.time)
            and len(replay.get_holders(event.tag)) < REPLICA_COUNT
            and not any(map(replay.has_parities_on_distinct_racks, replay.stripes_of[event.tag]))
        ):
            violations.setdefault(
                ("early-delete", event.tag),
                f"{cause} without four parities " "of a committed stripe on distinct racks",
            )
        for tag in replay.list_values_at_risk(event.tag):
            if is_live(tag, event.time) and (lost := replay.find_fatal_loss(tag)) is not None:
                violations.setdefault(("two-loss-survival", tag), f"{cause}; lost with {lost}")
    return [Violation(check, f"tag={tag}: {detail}") for (check, tag), detail in violations.items()]
