"""An upgraded gateway reports no health, and changes no object, under a writer of 0.1.0."""

import hashlib
from collections.abc import Callable
from pathlib import Path

from support.archival import BUCKET, upload_blocks
from support.cluster import Cluster, wait_until
from support.metalog_cluster import VOTERS
from support.monitoring import fetch_monitoring_page, is_healthy, wait_until_healthy
from support.objects import verify_objects
from support.old_release import start_old_release, upgrade_roles
from support.processes import restart_processes
from support.raw_s3 import NO_RESPONSE, RawS3Client


def test_gateway_waits_for_upgraded_writer(
    old_binary: Path, create_cluster: Callable[..., Cluster]
) -> None:
    cluster = create_cluster(start=False, rack_count=3, nodes_per_rack=1, read_replica_count=1)
    start_old_release(old_binary, cluster)
    objects = upload_blocks(cluster, [1000])
    upgrade_roles(cluster, "node")
    # A read replica, unlike a voter, cannot become the writer when it restarts.
    restart_processes(cluster, "meta5")
    cluster.stop("gateway0")
    cluster.start("gateway0", wait=False)
    wait_until(
        lambda: b"writer runs 0.1.0" in fetch_monitoring_page(cluster, "gateway0", "/health").body,
        "a gateway that reports why it cannot write",
    )
    client = RawS3Client(cluster)
    (key,) = objects
    # The condition holds, but that writer would answer 412.
    headers = {"If-Match": f'"{"0" * 32}", "{hashlib.md5(objects[key]).hexdigest()}"'}
    responses = [
        client.send_request("PUT", f"/{BUCKET}/{key}", b"changed", headers, timeout_s=2),
        client.send_request("PUT", f"/{BUCKET}/early-empty", b"", timeout_s=2),
    ]
    assert {response.status_code for response in responses} <= {NO_RESPONSE, 503}
    assert not is_healthy(cluster, "gateway0")
    verify_objects(cluster.create_s3_client(), BUCKET, objects)

    restart_processes(cluster, *VOTERS)
    wait_until_healthy(cluster, "gateway0")
    assert client.send_request("PUT", f"/{BUCKET}/empty", b"").status_code == 200
