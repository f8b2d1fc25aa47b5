"""Calls a function at fixed intervals, on a thread of its own."""

import contextlib
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar

T = TypeVar("T")


@contextlib.contextmanager
def collect_periodically(function: Callable[[], T], interval_s: float) -> Iterator[list[T]]:
    """Yields the growing list of results. The first call is at entry, and the last one at exit."""
    results = [function()]
    stop_requested = threading.Event()

    def collect_results() -> None:
        while not stop_requested.wait(interval_s):
            results.append(function())
        results.append(function())

    with ThreadPoolExecutor(1) as executor:
        collection = executor.submit(collect_results)
        try:
            yield results
        finally:
            stop_requested.set()
        collection.result()
