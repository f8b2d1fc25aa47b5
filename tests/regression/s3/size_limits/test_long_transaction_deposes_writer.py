"""A DeleteObjects that names an object of 40,960 blocks 1,000 times does not stop other clients."""

import io
from collections.abc import Callable
from pathlib import Path

from support.archival import BUCKET
from support.availability import AvailabilityProbe
from support.cluster import DEFAULT_TIMEOUT_S, Cluster
from support.polling import poll_until
from support.raw_s3 import RawS3Client
from support.s3 import MIB

OBJECT_BYTES = 160 * MIB


def test_large_deletion_is_answered(
    memory_disks: dict[str, list[Path]], start_cluster: Callable[..., Cluster]
) -> None:
    cluster = start_cluster(settings="[cluster]\nmax_block_size = 4096", node_disks=memory_disks)
    s3 = cluster.create_s3_client(read_timeout=DEFAULT_TIMEOUT_S)
    s3.upload_fileobj(io.BytesIO(bytes(OBJECT_BYTES)), BUCKET, "large")
    client = RawS3Client(cluster)
    body = b"<Delete>" + 1000 * b"<Object><Key>large</Key></Object>" + b"</Delete>"
    with AvailabilityProbe(cluster, timeout_s=30) as probe:
        response = client.send_request("POST", f"/{BUCKET}/?delete", body)
        assert response.status_code in (200, 400), response
        # The blocks are released after the response.
        assert not poll_until(lambda: probe.get_longest_outage_s("PUT") > 8, 20)
