"""The per-key linearizability check, on written and on random histories."""

import itertools
import math
import random

from stripeline_lab.checks.linearizability import check_history
from stripeline_lab.history import ABSENT, WRONG_BYTES, Operation

OLD, NEW = 1, 3


def create_operation(kind: str, tag: int, start: float, end: float, error: str = "") -> Operation:
    return Operation(kind, "key", tag, 16, start, start, end, error)


def list_checks(*history: Operation) -> list[str]:
    return [violation.check for violation in check_history(history, {"key": OLD})]


def test_read_concurrent_with_a_write_may_return_either_value() -> None:
    for tag in (OLD, NEW):
        assert not list_checks(
            create_operation("put", NEW, 1, 4), create_operation("get", tag, 2, 3)
        )


def test_stale_read_is_caught() -> None:
    assert list_checks(create_operation("put", NEW, 1, 2), create_operation("get", OLD, 3, 4)) == [
        "linearizability"
    ]


def test_read_of_a_deleted_object_is_caught() -> None:
    assert list_checks(
        create_operation("delete", ABSENT, 1, 2), create_operation("get", OLD, 3, 4)
    ) == ["linearizability"]


def test_lost_object_is_caught() -> None:
    assert list_checks(create_operation("get", ABSENT, 1, 2)) == ["linearizability"]


def test_wrong_bytes_are_caught() -> None:
    assert list_checks(create_operation("get", WRONG_BYTES, 1, 2)) == ["wrong-bytes"]


def test_failed_write_may_apply_late_but_never_reverts() -> None:
    history = [
        create_operation("put", NEW, 1, 2, "timeout"),
        create_operation("get", OLD, 3, 4),
        create_operation("get", NEW, 5, 6),
    ]
    assert not list_checks(*history)
    assert list_checks(*history, create_operation("get", OLD, 7, 8)) == ["linearizability"]


def test_many_failed_writes_of_one_key_are_decided() -> None:
    history = [create_operation("put", 100 + index, index, 99, "timeout") for index in range(40)]
    history += [create_operation("delete", ABSENT, index, 99, "timeout") for index in range(40)]
    for index, tag in enumerate([ABSENT, 120, ABSENT, 107]):
        history.append(create_operation("get", tag, 100 + 2 * index, 101 + 2 * index))
    assert not list_checks(*history)
    assert list_checks(*history, create_operation("get", 120, 200, 201)) == ["linearizability"]


def test_many_concurrent_writes_of_one_key_are_decided() -> None:
    history = [create_operation("put", 100 + index, index, 99) for index in range(60)]
    history.append(create_operation("get", 130, 100, 101))
    assert not list_checks(*history)
    assert list_checks(*history, create_operation("get", 131, 102, 103)) == ["linearizability"]


def is_valid_order(order: tuple[Operation, ...]) -> bool:
    current_tag, latest_start = OLD, -math.inf
    for operation in order:
        latest_start = max(latest_start, operation.start_time)
        if operation.end_time < latest_start and not operation.error:
            return False
        if operation.kind == "get" and operation.tag != current_tag:
            return False
        current_tag = operation.tag
    return True


def test_search_agrees_with_trying_every_order() -> None:
    generator = random.Random(1)
    verdicts = []
    for _ in range(400):
        writes = [("put", NEW), ("put", 5), ("delete", ABSENT)]
        reads = [("get", generator.choice([OLD, NEW, 5, ABSENT])) for _ in range(3)]
        history = []
        for kind, tag in writes + reads:
            start = generator.uniform(0, 10)
            error = "timeout" if kind != "get" and generator.random() < 0.3 else ""
            history.append(
                create_operation(kind, tag, start, start + generator.uniform(0, 5), error)
            )
        verdicts.append(any(map(is_valid_order, itertools.permutations(history))))
        assert verdicts[-1] == (not list_checks(*history)), history
    assert 40 < sum(verdicts) < 360
