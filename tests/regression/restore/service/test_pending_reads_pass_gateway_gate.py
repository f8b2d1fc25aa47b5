"""A gateway with requests in flight does not answer from an empty replacement cluster."""

import collections
import contextlib
import shutil
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.archival import BUCKET
from support.cluster import Cluster
from support.metalog_cluster import VOTERS
from support.raw_s3 import NO_RESPONSE, RawS3Client

CLIENT_COUNT = 32
OBSERVATION_S = 8
PATH = f"/{BUCKET}/photo"


def count_status_codes(
    cluster: Cluster, path: str, is_done: threading.Event
) -> collections.Counter[int]:
    """Repeats a GET of `path` until `is_done`, and counts the answers other than 503."""
    client = RawS3Client(cluster)
    counts: collections.Counter[int] = collections.Counter()
    while not is_done.wait(0.01):
        with contextlib.suppress(ConnectionError, TimeoutError):
            counts[client.send_request("GET", path, timeout_s=5).status_code] += 1
    del counts[503], counts[NO_RESPONSE]
    return counts


@pytest.mark.parametrize("has_trigger", [True, False], ids=["trigger", "control"])
def test_requests_during_formation_get_no_answer(
    start_cluster: Callable[..., Cluster], has_trigger: bool
) -> None:
    """In the control, the clients start only once the new cluster has a writer."""
    cluster = start_cluster()
    RawS3Client(cluster).send_checked("PUT", PATH, b"acknowledged")
    cluster.stop(*VOTERS)
    for name in (*VOTERS, "joined"):
        shutil.rmtree(cluster.directory / name)
    if not has_trigger:
        cluster.start(*VOTERS)
    is_done = threading.Event()
    with ThreadPoolExecutor(CLIENT_COUNT) as pool:
        clients = [
            pool.submit(count_status_codes, cluster, path, is_done)
            for path in [PATH, "/"] * (CLIENT_COUNT // 2)
        ]
        try:
            cluster.start(*VOTERS)
            time.sleep(OBSERVATION_S)
        finally:
            is_done.set()
    assert not sum((client.result() for client in clients), collections.Counter())
