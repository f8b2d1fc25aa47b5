"""Measures for how long a cluster serves no PUT or no GET."""

import contextlib
import functools
import itertools
import time
from typing import Self

from support.archival import BUCKET
from support.background import repeat_in_background
from support.cluster import Cluster
from support.polling import poll_until
from support.raw_s3 import RawS3Client


class AvailabilityProbe:
    """Repeats a PUT and a GET on a thread each, from the entry of a `with` block to its exit."""

    def __init__(self, cluster: Cluster, timeout_s: float = 4) -> None:
        self._client = RawS3Client(cluster)
        self._timeout_s = timeout_s
        self._threads = contextlib.ExitStack()
        self._success_times: dict[str, list[float]] = {}

    def __enter__(self) -> Self:
        self._client.send_checked("PUT", f"/{BUCKET}/probe-GET", b"probe")
        for method, body in (("PUT", bytes(1000)), ("GET", b"")):
            self._success_times[method] = [time.monotonic()]
            operation = functools.partial(self._send_request, method, body)
            self._threads.enter_context(repeat_in_background(operation, interval_s=0.05))
        return self

    def __exit__(self, *exception: object) -> None:
        self._threads.close()

    def get_longest_outage_s(self, *methods: str) -> float:
        """Returns the longest interval so far in which one of `methods` did not succeed."""
        return max(
            later - earlier
            for method in methods
            for earlier, later in itertools.pairwise(
                [*self._success_times[method], time.monotonic()]
            )
        )

    def _send_request(self, method: str, body: bytes) -> None:
        target = f"/{BUCKET}/probe-{method}"
        response = self._client.send_request(method, target, body, timeout_s=self._timeout_s)
        if response.status_code == 200:
            self._success_times[method].append(time.monotonic())


def verify_availability(probe: AvailabilityProbe, max_outage_s: float, duration_s: float) -> None:
    """Lets `probe` run for `duration_s`, and fails at the first longer outage of PUTs or GETs."""
    poll_until(lambda: probe.get_longest_outage_s("PUT", "GET") > max_outage_s, duration_s)
    assert (
        probe.get_longest_outage_s("PUT", "GET") <= max_outage_s
    ), f"an outage over {max_outage_s=}"


def is_serving(cluster: Cluster) -> bool:
    """Returns whether a PUT and a GET succeed."""
    client = RawS3Client(cluster)
    responses = (
        client.send_request(method, f"/{BUCKET}/probe", body, timeout_s=5)
        for method, body in (("PUT", b"probe"), ("GET", b""))
    )
    return all(response.status_code == 200 for response in responses)
