"""Forked helper processes. Fork them before any thread starts."""

import multiprocessing
import os
import signal
from collections.abc import Callable, Sequence
from concurrent.futures import ProcessPoolExecutor
from multiprocessing.connection import Connection
from typing import Any, TypeVar

from .errors import LabError

T = TypeVar("T")
R = TypeVar("R")

_CONTEXT = multiprocessing.get_context("fork")
_MAX_PROCESS_COUNT = 16
_CHUNKS_PER_PROCESS = 4


def get_process_count() -> int:
    return min(len(os.sched_getaffinity(0)), _MAX_PROCESS_COUNT)


def map_in_processes(
    function: Callable[[T], R], items: Sequence[T], max_process_count: int | None = None
) -> list[R]:
    """Returns `function` of each item, in order, computed on all available cores."""
    if not items:
        return []
    process_count = min(max_process_count or get_process_count(), len(items))
    chunk_size = max(1, len(items) // (process_count * _CHUNKS_PER_PROCESS))
    with ProcessPoolExecutor(process_count, _CONTEXT) as executor:
        return list(executor.map(function, items, chunksize=chunk_size))


def _run_worker(function: Callable[[Connection], None], connection: Connection) -> None:
    signal.signal(signal.SIGTERM, signal.SIG_DFL)  # Sent when the parent exits.
    function(connection)


class Worker:
    """Runs `function(connection)` in a child process, which answers each request once."""

    def __init__(self, name: str, function: Callable[[Connection], None]) -> None:
        self._name = name
        self._connection, child_connection = _CONTEXT.Pipe()
        self._process = _CONTEXT.Process(
            target=_run_worker, args=(function, child_connection), daemon=True
        )
        self._process.start()
        child_connection.close()

    def call(self, request: Any) -> Any:
        try:
            self._connection.send(request)
            return self._connection.recv()
        except (EOFError, OSError):
            raise LabError(f"the {self._name} process exited before {request=}") from None
