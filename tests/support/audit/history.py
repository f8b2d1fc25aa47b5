"""Decides whether the recorded operations on one key are linearizable."""

import math
from collections.abc import Iterator
from dataclasses import dataclass, replace

# The value of a key is its object's ETag, or ABSENT.
ABSENT = "absent"


@dataclass(frozen=True)
class Operation:
    """A read sets `observed`, a write sets `written`, and a conditional write sets both.

    `end_s` is infinite if the outcome is unknown: the operation may take effect once, or never.
    """

    name: str
    start_s: float
    end_s: float
    observed: str | None = None
    written: str | None = None


def list_candidates(pending: tuple[Operation, ...]) -> Iterator[int]:
    """Yields the indexes of the operations that started before any in `pending` ended."""
    first_end_s = math.inf
    for index, operation in enumerate(pending):
        if operation.start_s > first_end_s:
            return
        first_end_s = min(first_end_s, operation.end_s)
        yield index


def list_next_steps(pending: tuple[Operation, ...], value: str) -> list[int]:
    """Returns the indexes of the operations that are worth linearizing next."""
    candidates = list(list_candidates(pending))
    enabled = [index for index in candidates if pending[index].observed in (None, value)]
    # A read of the current value disables nothing, so no other order needs to be tried.
    reads = [index for index in enabled if pending[index].written is None]
    if reads:
        return reads[:1]
    # A write with an unknown outcome can be postponed until its value is about to be observed.
    observed_values = {pending[index].observed for index in candidates} - {value}
    return [
        index
        for index in enabled
        if pending[index].end_s < math.inf or pending[index].written in observed_values
    ]


def find_unexplained_operations(operations: list[Operation]) -> list[Operation]:
    """Returns nothing if some order explains `operations`, else those that end the longest one."""
    shortest = tuple(sorted(operations, key=lambda operation: operation.start_s))
    stack = [(shortest, ABSENT)]
    visited = set()
    while stack:
        pending, value = stack.pop()
        if all(operation.end_s == math.inf for operation in pending):
            return []
        # The count and the candidates determine `pending`, and are cheaper to hash.
        state = (value, len(pending), *(pending[index] for index in list_candidates(pending)))
        if state in visited:
            continue
        visited.add(state)
        shortest = min(shortest, pending, key=len)
        for index in list_next_steps(pending, value):
            stack.append((pending[:index] + pending[index + 1 :], pending[index].written or value))
    return [shortest[index] for index in list_candidates(shortest)]


def is_replaced_during(
    operations: list[Operation], request_start_s: float, transfer: Operation
) -> bool:
    """Returns whether some order of `operations` gives the key another value during `transfer`.

    `transfer` spans the body of a GET that was sent at `request_start_s`, and its `observed` is
    the ETag that the GET returned.
    """
    values = {
        write.written
        for write in operations
        if write.start_s < transfer.end_s and write.end_s > request_start_s
    }
    return any(
        not find_unexplained_operations([*operations, replace(transfer, observed=value)])
        for value in values - {None, transfer.observed}
    )
