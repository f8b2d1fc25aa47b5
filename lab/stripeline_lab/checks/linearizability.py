"""Checks that each key behaved as one register, and that no read returned foreign bytes."""

import itertools
import math
from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from typing import NamedTuple

from ..history import ABSENT, WRONG_BYTES, Operation
from . import Violation


class _Call(NamedTuple):
    start_time: float
    end_time: float  # Infinite for a write that failed: it may take effect later, or never.
    is_write: bool
    tag: int


# The calls that are not linearized yet, and the register's value.
_State = tuple[tuple[_Call, ...], int]
_UNREAD_TAG = -(2**63)


def group_by_key(history: Iterable[Operation]) -> dict[str, list[Operation]]:
    operations = defaultdict(list)
    for operation in history:
        operations[operation.key].append(operation)
    return operations


def check_history(
    history: Sequence[Operation], initial_tags: Mapping[str, int], clock_tolerance_s: float = 0.0
) -> list[Violation]:
    """Operations that are less than `clock_tolerance_s` apart count as concurrent."""
    violations = [
        Violation(
            "wrong-bytes",
            f"a read matches no version: key={operation.key} "
            f"length={operation.size} start_time={operation.start_time:.3f}",
        )
        for operation in history
        if operation.tag == WRONG_BYTES
    ]
    for key, operations in group_by_key(history).items():
        calls = sorted(
            _Call(
                operation.start_time,
                math.inf if operation.error else operation.end_time + clock_tolerance_s,
                operation.kind != "get",
                operation.tag,
            )
            for operation in operations
            if operation.kind != "get" or not (operation.error or operation.tag == WRONG_BYTES)
        )
        if call := _find_unexplained_call(tuple(calls), initial_tags.get(key, ABSENT)):
            violations.append(
                Violation(
                    "linearizability",
                    f"no order of the writes explains a read: key={key} "
                    f"tag={call.tag} start_time={call.start_time:.3f} end_time={call.end_time:.3f}",
                )
            )
    return violations


def _find_unexplained_call(calls: tuple[_Call, ...], initial_tag: int) -> _Call | None:
    """Searches over orders of the writes. Returns None if one is valid, else the furthest call.

    A read that may return the current value now is linearized at once, which loses no solution.
    """
    stack: list[_State] = [(calls, initial_tag)]
    visited = set(stack)
    furthest_call = None
    while stack:
        pending, tag = stack.pop()
        deadline = min(
            (call.end_time for call in pending if call.is_write or call.tag != tag),
            default=math.inf,
        )
        if deadline == math.inf:
            return None
        pending = tuple(
            call
            for call in pending
            if call.is_write or call.tag != tag or call.start_time > deadline
        )
        if furthest_call is None or deadline > furthest_call.end_time:
            furthest_call = next(call for call in pending if call.end_time == deadline)
        for state in _list_next_states(pending, tag, deadline):
            if state not in visited:
                visited.add(state)
                stack.append(state)
    return furthest_call


def _list_next_states(pending: tuple[_Call, ...], tag: int, deadline: float) -> list[_State]:
    """Returns the states after each write that is worth linearizing next.

    Trying every write would take time exponential in the number of concurrent or failed ones.
    """
    read_tags = {call.tag for call in pending if not call.is_write}
    if tag in read_tags and not any(call.is_write and call.tag == tag for call in pending):
        return []  # A later read needs the current value, and no write can restore it.
    # A write that no read returns is linearized directly before the next write, where it is hidden.
    remaining = tuple(
        call for call in pending if call.tag in read_tags or call.start_time > deadline
    )
    states = [(remaining, _UNREAD_TAG)] if len(remaining) < len(pending) else []
    started = list(itertools.takewhile(lambda call: call.start_time <= deadline, remaining))
    writes = [(index, call) for index, call in enumerate(started) if call.is_write]
    # A failed write matters only directly before a read of its value, and one per value suffices.
    started_read_tags = {call.tag for call in started if not call.is_write}
    failed_index_by_tag = {
        call.tag: index
        for index, call in writes
        if call.end_time == math.inf and call.tag in started_read_tags
    }
    indexes = [index for index, call in writes if call.end_time != math.inf]
    return states + [
        (remaining[:index] + remaining[index + 1 :], remaining[index].tag)
        for index in (*indexes, *failed_index_by_tag.values())
    ]
