"""Follows an archival job that may stall or fail, or have no leader for a while."""

import json
from collections.abc import Callable

from support.archival import ENDED_STATES, JobStatus
from support.cluster import DEFAULT_TIMEOUT_S, Cluster
from support.polling import poll_until


def poll_job_status(
    cluster: Cluster, is_done: Callable[[JobStatus], object], timeout_s: float = DEFAULT_TIMEOUT_S
) -> JobStatus:
    """Returns the first status that satisfies `is_done`, or the last one at `timeout_s`."""
    status: JobStatus = {}

    def update_status() -> object:
        output = cluster.run("archive", "status", "--json", check=False).stdout
        status.update(json.loads(output or "{}"))
        return output and is_done(status)

    poll_until(update_status, timeout_s)
    assert status, f"`archive status` printed nothing within {timeout_s=}"
    return status


def poll_job_end(cluster: Cluster, timeout_s: float = DEFAULT_TIMEOUT_S) -> JobStatus:
    """Returns the final status of the latest job, or its status at `timeout_s`."""
    return poll_job_status(cluster, lambda status: status["state"] in ENDED_STATES, timeout_s)
