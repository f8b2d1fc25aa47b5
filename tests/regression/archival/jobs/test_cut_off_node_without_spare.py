"""A job on exactly 14 nodes uses a node that cannot connect to its peers only as a destination."""

from collections.abc import Callable

import pytest

from support.archival import BLOCK_SIZE, ENDED_STATES, get_job_status, start_job, upload_blocks
from support.monitoring import list_names
from support.namespace_cluster import NamespaceCluster
from support.polling import poll_until

NODE = "r0n0"
BLOCK_COUNT = 1000
TIMEOUT_S = 600


@pytest.mark.xfail(strict=False, reason="a plan can avoid a node only wholly")
def test_no_stripe_reaches_its_failure_limit(
    start_namespace_cluster: Callable[..., NamespaceCluster],
) -> None:
    cluster = start_namespace_cluster(rack_count=7, nodes_per_rack=2, pack_objects=False)
    upload_blocks(cluster, [BLOCK_SIZE] * BLOCK_COUNT)
    peers = [name for name in list_names(cluster, "node") if name != NODE]
    cluster.drop_packets([NODE], peers, "tcp flags syn / syn,ack")

    def has_failed_stripe() -> bool:
        logs = [cluster.read_log(name) for name in list_names(cluster, "archiver")]
        return any("reason=failed" in log for log in logs)

    start_job(cluster)
    poll_until(
        lambda: has_failed_stripe() or get_job_status(cluster)["state"] in ENDED_STATES, TIMEOUT_S
    )
    assert not has_failed_stripe()
    assert get_job_status(cluster)["archived_blocks"] == BLOCK_COUNT
