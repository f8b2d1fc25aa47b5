"""`fsck` finds no problem in a healthy cluster while clients overwrite small objects."""

import contextlib
import functools
import os
from collections.abc import Callable

from support.archival import BUCKET
from support.background import repeat_in_background
from support.cluster import Cluster
from support.raw_s3 import RawS3Client
from support.storage import run_fsck

FSCK_COUNT = 60
CLIENT_COUNT = 4


def test_fsck_passes_during_overwrites(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster()
    client = RawS3Client(cluster)

    def overwrite_object(target: str) -> None:
        body = os.urandom(1000)
        client.send_checked("PUT", target, body)
        assert client.send_checked("GET", target).body == body

    with contextlib.ExitStack() as clients:
        for index in range(CLIENT_COUNT):
            operation = functools.partial(overwrite_object, f"/{BUCKET}/object-{index}")
            clients.enter_context(repeat_in_background(operation, interval_s=0.005))
        for _ in range(FSCK_COUNT):
            assert not any(run_fsck(cluster)["problem_counts"].values())
