"""Concurrent appends and reads on every metadata replica, and a check of their linearizability."""

import itertools
import random
import threading
import time
from dataclasses import dataclass
from typing import Self

from support.cluster import wait_until
from support.metalog_cluster import NOT_APPLIED, MetalogCluster

CLIENTS_PER_REPLICA = 2
# The key changes this often, which keeps the values short.
KEY_DURATION_S = 3
FAILURE_DELAY_S = 0.02


@dataclass
class Operation:
    key: str
    token: str  # Empty for a read.
    start_time: float
    end_time: float
    status: int
    value: str


def check_key(operations: list[Operation], final_value: str) -> None:
    """Asserts that the operations on one append-only value are linearizable."""
    tokens = [f"{token}," for token in final_value.split(",")[:-1]]
    assert len(tokens) == len(set(tokens)), "an append was applied twice"
    possible = {item.token for item in operations if item.status != NOT_APPLIED}
    assert set(tokens) <= possible, f"refused appends were applied: {set(tokens) - possible}"
    completed = [item for item in operations if item.status == 200]
    for item in completed:
        assert final_value.startswith(item.value), f"lost or uncommitted value: {item}"
    by_end_time = sorted(completed, key=lambda item: item.end_time, reverse=True)
    visible_length = 0
    for item in sorted(completed, key=lambda item: item.start_time):
        while by_end_time and by_end_time[-1].end_time < item.start_time:
            visible_length = max(visible_length, len(by_end_time.pop().value))
        assert len(item.value) - len(item.token) >= visible_length, f"stale value: {item}"


class AppendHistory:
    """Runs clients inside a `with` block and checks their history at its end."""

    def __init__(self, metas: MetalogCluster) -> None:
        self.metas = metas
        self.names = list(metas.processes)
        self.operations: list[Operation] = []
        self.acknowledged_count = 0
        self.token_numbers = itertools.count()
        self.stopped = threading.Event()
        self.threads = [
            threading.Thread(target=self.run_client, args=(name,))
            for name in self.names * CLIENTS_PER_REPLICA
        ]

    def __enter__(self) -> Self:
        for thread in self.threads:
            thread.start()
        return self

    def __exit__(self, exception_type: object, *details: object) -> None:
        self.stopped.set()
        for thread in self.threads:
            thread.join()
        if exception_type is None:
            self.check()

    def run_client(self, name: str) -> None:
        while not self.stopped.is_set():
            start_time = time.monotonic()
            key = f"list{int(start_time / KEY_DURATION_S)}"
            token = f"{next(self.token_numbers)}," if random.random() < 0.5 else ""
            path = f"/append/{key}/{token}" if token else f"/get/{key}"
            status, value = self.metas.request(name, path)
            self.operations.append(
                Operation(key, token, start_time, time.monotonic(), status, value)
            )
            if status != 200:
                time.sleep(FAILURE_DELAY_S)
            elif token:
                self.acknowledged_count += 1

    def wait_for_progress(self) -> None:
        expected_count = self.acknowledged_count + 20
        wait_until(lambda: self.acknowledged_count >= expected_count, "appends are acknowledged")

    def check(self) -> None:
        assert self.acknowledged_count > 0
        self.metas.put("barrier")
        for key in {item.key for item in self.operations}:
            (final_value,) = {self.metas.read(name, f"/get/{key}") for name in self.names}
            check_key([item for item in self.operations if item.key == key], final_value)
