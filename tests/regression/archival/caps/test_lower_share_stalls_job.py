"""A running job finishes after `set-share` to a share at which a new job finishes."""

from collections.abc import Callable

from support.archival import BLOCK_SIZE, ENDED_STATES, get_job_status, start_job, upload_blocks
from support.cluster import DEFAULT_TIMEOUT_S, Cluster
from support.job_progress import poll_job_end

LOW_SHARE = "0.1%"  # 125 KB/s on the uplinks.


def test_job_finishes_at_lower_share(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(
        rack_count=4, nodes_per_rack=4, pack_objects=False, node_link="25Gbit/s", uplink="1Gbit/s"
    )
    upload_blocks(cluster, [BLOCK_SIZE] * 100)
    status = start_job(cluster)
    while not status["stripes_in_flight"] and status["state"] not in ENDED_STATES:
        status = get_job_status(cluster)  # Without a pause, since the job takes about a second.
        assert status["elapsed_s"] < DEFAULT_TIMEOUT_S
    cluster.run("archive", "set-share", LOW_SHARE)
    status = poll_job_end(cluster, timeout_s=60)
    assert status["state"] == "done", status["stall_cause"]
