"""S3 and the key commands work after requests for over 16 MiB of keys, which may be refused."""

import os
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from support.archival import BUCKET
from support.cluster import Cluster
from support.polling import poll_until
from support.processes import restart_processes
from support.raw_rpc import call_meta
from support.raw_s3 import RawS3Client

KEY_COUNT = 2250
BUCKETS = [f"b{index:062}" for index in range(120)]


def test_large_key_table_is_served(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(settings="[gateway]\nthreads = 1")
    client = RawS3Client(cluster)
    target = f"/{BUCKET}/photo"
    client.send_checked("PUT", target, b"pixels")
    first_key = cluster.run_json("key", "create", *(f"--bucket={name}" for name in BUCKETS))

    def create_key(index: int) -> None:
        """Sends the request of `key create`, without the cost of a process."""
        record = {1: f"{index:020}", 2: os.urandom(20).hex(), 5: BUCKETS}
        code, response = call_meta(cluster, "admin", "PutAccessKeyRequest", {1: record})
        assert code == 0 or index > 0, response

    with ThreadPoolExecutor(4) as pool:
        list(pool.map(create_key, range(KEY_COUNT - 1)))

    listing = cluster.run("key", "list", check=False)
    assert listing.returncode == 0, listing.stderr
    # The gateway answers from its cached keys for a few seconds.
    assert not poll_until(lambda: client.send_request("GET", target).status_code != 200, 5)
    cluster.run("key", "revoke", first_key["access_key"])
    restart_processes(cluster)
    assert client.send_checked("GET", target).body == b"pixels"
