"""An upgraded gateway writes nothing while only one rack is upgraded from 0.1.0."""

from collections.abc import Callable
from pathlib import Path

from support.archival import BUCKET, upload_blocks
from support.cluster import Cluster, wait_until
from support.metalog_cluster import VOTERS
from support.monitoring import fetch_monitoring_page, wait_until_healthy
from support.old_release import start_old_release
from support.processes import restart_processes
from support.raw_s3 import RawS3Client


def test_put_needs_two_racks(old_binary: Path, create_cluster: Callable[..., Cluster]) -> None:
    cluster = create_cluster(start=False, rack_count=3, nodes_per_rack=3)
    start_old_release(old_binary, cluster)
    upload_blocks(cluster, [9000])
    restart_processes(cluster, *VOTERS)
    restart_processes(cluster, "r0n0", "r0n1", "r0n2")
    cluster.stop("gateway0")
    cluster.start("gateway0", wait=False)
    wait_until(
        lambda: "upgraded" in str(fetch_monitoring_page(cluster, "gateway0", "/health")),
        "the gateway waits for more upgraded nodes",
        60,
    )
    client = RawS3Client(cluster)
    assert client.send_request("PUT", f"/{BUCKET}/photo", bytes(9000)).status_code == 503

    restart_processes(cluster, "r1n0")
    wait_until_healthy(cluster, "gateway0")
    client.send_checked("PUT", f"/{BUCKET}/photo", bytes(9000))
