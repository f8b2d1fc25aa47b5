"""Finds the objects that a cluster cannot serve."""

import itertools
import time
from collections.abc import Mapping
from concurrent.futures import ThreadPoolExecutor

from support.archival import BUCKET
from support.cluster import Cluster
from support.raw_s3 import RawS3Client


def list_unreadable_keys(
    cluster: Cluster, objects: Mapping[str, bytes], timeout_s: float = 20
) -> list[str]:
    """Returns the keys in BUCKET whose GET fails, and asserts that no GET returns wrong bytes."""
    client = RawS3Client(cluster)

    def is_unreadable(key: str) -> bool:
        for _ in range(20):
            response = client.send_request("GET", f"/{BUCKET}/{key}", timeout_s=timeout_s)
            if response.status_code != 503 or response.get_element("Code") != "SlowDown":
                break
            time.sleep(0.2)
        assert response.status_code != 200 or response.body == objects[key], f"wrong bytes: {key=}"
        return response.status_code != 200

    # A GET of a lost object fails only after the gateway's retries.
    with ThreadPoolExecutor(64) as pool:
        return list(itertools.compress(objects, pool.map(is_unreadable, objects)))
