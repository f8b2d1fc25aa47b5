"""Concurrent listings of one bucket-limited key raise a voter's memory by a bounded amount."""

from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from support.archival import BUCKET
from support.cluster import Cluster, wait_until
from support.metalog_cluster import VOTERS
from support.processes import get_memory_mib
from support.raw_s3 import RawS3Client

LISTING_COUNT = 128
MAX_GROWTH_MIB = 512


def test_voter_memory_is_bounded(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster()
    client = RawS3Client(cluster, cluster.run_json("key", "create", "--bucket", BUCKET))
    creation = ("POST", f"/{BUCKET}/video?uploads", b"", {"Content-Disposition": "a" * 15_000})
    assert {response.status_code for response in client.send_requests([creation] * 1000)} == {200}
    initial_mib = {voter: get_memory_mib(cluster, voter, "VmHWM") for voter in VOTERS}

    def get_growth_mib() -> int:
        return max(get_memory_mib(cluster, name, "VmHWM") - initial_mib[name] for name in VOTERS)

    requests = [("GET", f"/{BUCKET}/?uploads")] * LISTING_COUNT
    with ThreadPoolExecutor(1) as pool:
        listings = pool.submit(client.send_requests, requests, LISTING_COUNT)
        wait_until(lambda: listings.done() or get_growth_mib() > MAX_GROWTH_MIB, "the listings end")
        growth_mib = get_growth_mib()
        cluster.stop()  # Unbounded voters would grow by 5 GB.
    assert growth_mib <= MAX_GROWTH_MIB
    assert 200 in [response.status_code for response in listings.result()]
