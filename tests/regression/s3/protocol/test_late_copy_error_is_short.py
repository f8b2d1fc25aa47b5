"""An error that follows a copy's 200 fits the 3,000 bytes that the JavaScript SDK inspects."""

import urllib.parse
from collections.abc import Callable

from support.archival import BUCKET
from support.cluster import Cluster, wait_until
from support.raw_s3 import RawS3Client
from support.s3 import MIB


def test_error_for_a_long_key_is_short(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(rack_count=3, nodes_per_rack=1)
    client = RawS3Client(cluster)
    client.send_checked("PUT", f"/{BUCKET}/source", bytes(2 * MIB))
    target = f"/{BUCKET}/{urllib.parse.quote(330 * '写')}"
    cluster.stop("r0n0")

    def fail_copy_late() -> bytes | None:
        headers = {"x-amz-copy-source": f"/{BUCKET}/source"}
        response = client.send_request("PUT", target, headers=headers)
        return response.body if response.status_code == 200 else None

    document = wait_until(fail_copy_late, "a copy that fails after its 200")
    assert document.endswith(b"</Error>") and len(document) < 3000
