"""Runs clients in the foreground and in the background."""

import contextlib
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor

from support.audit.client import KEYS, Client
from support.cluster import wait_until


def send_for_each_key(client: Client, send: Callable[[str], None]) -> None:
    for key in KEYS:
        wait_until(lambda: client.try_request(send, key), f"{send.__name__} of key={key}")


@contextlib.contextmanager
def repeat_in_background(functions: list[Callable[[], object]]) -> Iterator[None]:
    stop = threading.Event()

    def repeat_until_stopped(function: Callable[[], object]) -> None:
        while not stop.wait(0.01):
            function()

    with ThreadPoolExecutor(len(functions)) as executor:
        futures = [executor.submit(repeat_until_stopped, function) for function in functions]
        try:
            yield
        finally:
            stop.set()
    for future in futures:
        future.result()
