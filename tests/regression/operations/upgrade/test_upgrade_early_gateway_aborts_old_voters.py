"""0.1.0 voters keep running although one voter, the nodes and the gateway were upgraded."""

from collections.abc import Callable
from pathlib import Path

from support.archival import BUCKET, upload_blocks
from support.cluster import Cluster
from support.metalog_cluster import VOTERS
from support.old_release import start_old_release
from support.polling import poll_until
from support.processes import restart_processes
from support.raw_s3 import RawS3Client


def test_old_voters_do_not_abort(old_binary: Path, create_cluster: Callable[..., Cluster]) -> None:
    cluster = create_cluster(start=False, rack_count=3, nodes_per_rack=1)
    start_old_release(old_binary, cluster)
    upload_blocks(cluster, [9000] * 10)
    restart_processes(cluster, VOTERS[0])
    names = ("r0n0", "r1n0", "r2n0", "gateway0")
    cluster.stop(*names)
    cluster.start(*names, wait=False)
    client = RawS3Client(cluster)

    def list_crashes_after_requests() -> list[str]:
        client.send_request("PUT", f"/{BUCKET}/photo", bytes(9000), timeout_s=2)
        client.send_request("GET", f"/{BUCKET}/photo", timeout_s=2)
        return cluster.list_crashes()

    poll_until(list_crashes_after_requests, 15)
    cluster.stop()
    crashes = cluster.list_crashes()
    # The teardown of create_cluster would report the same crashes again.
    (cluster.directory / "logs").rename(cluster.directory / "checked-logs")
    assert crashes == []
