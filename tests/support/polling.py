"""Waits for a condition that need not become true."""

import time
from collections.abc import Callable


def poll_until(is_done: Callable[[], object], timeout_s: float) -> bool:
    """Returns whether `is_done` became true within `timeout_s`, where wait_until would fail."""
    deadline = time.monotonic() + timeout_s
    while not is_done():
        if time.monotonic() >= deadline:
            return False
        time.sleep(0.2)
    return True
