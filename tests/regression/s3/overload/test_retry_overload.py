"""A cluster on one core serves requests after a pause, although 3,000 clients keep retrying.

The clients are those of benchmarks/overload.py, which measures the rate.
"""

import argparse
import contextlib
import importlib
import multiprocessing
import os
import time
from collections import Counter
from collections.abc import Callable

import pytest

from support.archival import BUCKET, upload_blocks
from support.cluster import DEFAULT_TIMEOUT_S, REPOSITORY_DIRECTORY, Cluster
from support.s3 import KIB

REQUESTS_PER_S = 600
PAUSE_START_S, PAUSE_DURATION_S, END_S = 3, 5, 25


@pytest.mark.skipif(len(os.sched_getaffinity(0)) < 6, reason="needs six cores")
def test_requests_succeed_after_pause(
    start_cluster: Callable[..., Cluster],
    cleanup: contextlib.ExitStack,
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    monkeypatch.syspath_prepend(REPOSITORY_DIRECTORY / "benchmarks")
    overload = importlib.import_module("overload")
    cores = sorted(os.sched_getaffinity(0))
    cleanup.callback(os.sched_setaffinity, 0, cores)
    core = cores[len(cores) // 4]  # The first and the last often serve interrupts.
    os.sched_setaffinity(0, {core})
    cluster = start_cluster()
    os.sched_setaffinity(0, set(cores) - {core})
    s3 = cluster.create_s3_client()
    objects = [
        (s3.generate_presigned_url("get_object", {"Bucket": BUCKET, "Key": key}), body)
        for key, body in upload_blocks(cluster, [256 * KIB] * 50).items()
    ]

    with multiprocessing.Pool(overload.PROCESS_COUNT) as pool:
        load = argparse.Namespace(clients=3000, rate=REQUESTS_PER_S, seconds=[END_S])
        arguments = [(objects, load, time.monotonic())] * overload.PROCESS_COUNT
        results = pool.starmap_async(overload.run_clients, arguments)
        time.sleep(PAUSE_START_S)
        cluster.pause("gateway0")
        time.sleep(PAUSE_DURATION_S)
        cluster.resume("gateway0")
        success_counts: Counter[int] = sum(results.get(DEFAULT_TIMEOUT_S), Counter())
    assert 0 not in [success_counts[second] for second in range(END_S - 10, END_S)]
