"""Measures how long two restarted metadata voters take to rejoin, and how long reads stall.

    PYTHONPATH=tests python3 benchmarks/metadata_rejoin.py --busy-loops 12 --directory DIRECTORY

The voters share the first two available cores with the busy loops. The clients use the others.
"""

import argparse
import contextlib
import itertools
import os
import random
import shutil
import statistics
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path

from support.cluster import Cluster
from support.metalog_cluster import VOTERS, MetalogCluster

CORES = sorted(os.sched_getaffinity(0))
ON_VOTER_CORES = ["taskset", "--cpu-list", f"{CORES[0]},{CORES[:2][-1]}"]
READ_INTERVAL_S = 0.02
DOWNTIME_S = 1
VALUE = "x" * 2000


class PinnedMetalogCluster(MetalogCluster):
    def get_command(self, name: str) -> list[str]:
        return [*ON_VOTER_CORES, *super().get_command(name)]


@contextlib.contextmanager
def run_repeatedly(action: Callable[[], None]) -> Iterator[None]:
    is_stopped = threading.Event()

    def repeat_action() -> None:
        while not is_stopped.is_set():
            action()

    thread = threading.Thread(target=repeat_action)
    thread.start()
    try:
        yield
    finally:
        is_stopped.set()
        thread.join()


def write_values(metas: MetalogCluster) -> None:
    for name in VOTERS:
        metas.request(name, f"/append/{random.random()}/{VALUE}", timeout_s=1)


def read_value(metas: MetalogCluster, name: str, success_times: list[float]) -> None:
    if metas.request(name, "/get/key")[0] == 200:
        success_times.append(time.monotonic())
    time.sleep(READ_INTERVAL_S)


def measure_rejoin(
    metas: MetalogCluster, names: list[str], read_times: list[float]
) -> tuple[float, float]:
    """Returns the seconds until both are ready, and the longest time in which no voter read."""
    metas.kill(*names)
    metas.put("key")
    time.sleep(DOWNTIME_S)
    start_time = time.monotonic()
    metas.start(*names)
    end_time = time.monotonic()
    times = sorted([start_time, end_time, *(t for t in read_times if start_time < t < end_time)])
    return end_time - start_time, max(right - left for left, right in itertools.pairwise(times))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--busy-loops", type=int, default=0)
    parser.add_argument("--trials", type=int, default=20)
    parser.add_argument("--directory", type=Path, required=True, help="must not exist")
    arguments = parser.parse_args()
    os.sched_setaffinity(0, CORES[2:] or CORES)
    arguments.directory.mkdir(parents=True)
    generator = random.Random(1)
    read_times: list[float] = []
    with contextlib.ExitStack() as stack:
        stack.callback(shutil.rmtree, arguments.directory)
        metas = stack.enter_context(PinnedMetalogCluster(Cluster(arguments.directory)))
        metas.start(*VOTERS)
        for _ in range(arguments.busy_loops):
            command = [*ON_VOTER_CORES, "sh", "-c", "while :; do :; done"]
            stack.callback(subprocess.Popen(command, start_new_session=True).kill)
        readers = [partial(read_value, metas, name, read_times) for name in VOTERS]
        for action in (*readers, partial(write_values, metas), partial(write_values, metas)):
            stack.enter_context(run_repeatedly(action))
        results = [
            measure_rejoin(metas, generator.sample(VOTERS, 2), read_times)
            for _ in range(arguments.trials)
        ]
    assert read_times, "no read succeeded"
    for name, values in zip(("rejoin_s", "read_gap_s"), zip(*results)):
        print(f"{name}: median={statistics.median(values):.2f} max={max(values):.2f}")


if __name__ == "__main__":
    main()
