"""Repeats an operation on a thread while a test does something else."""

import contextlib
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor


@contextlib.contextmanager
def repeat_in_background(operation: Callable[[], object], interval_s: float = 0) -> Iterator[None]:
    """An exception of `operation` ends the repetition, and is raised on exit."""
    is_stopped = threading.Event()

    def repeat_operation() -> None:
        while not is_stopped.wait(interval_s):
            operation()

    with ThreadPoolExecutor(1) as pool:
        future = pool.submit(repeat_operation)
        try:
            yield
        finally:
            is_stopped.set()
        future.result()
