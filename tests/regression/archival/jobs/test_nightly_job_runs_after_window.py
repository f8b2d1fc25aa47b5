"""A nightly job that is recovered after the end of its window archives nothing.

The archivers restart with the default `link_share`, so that a stripe takes little time.
"""

import time
from collections.abc import Callable

from support.archival import ENDED_STATES, create_slow_topology, upload_blocks
from support.cluster import Cluster
from support.job_progress import poll_job_end, poll_job_status
from support.s3 import KIB
from support.storage import list_stripes

CLUSTER_SHAPE = {"rack_count": 4, "nodes_per_rack": 4, "pack_objects": False}
ARCHIVERS = ("archiver0", "archiver1")
WINDOW_S = 15


def test_no_stripe_commits_after_window(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(**CLUSTER_SHAPE)
    cluster.stop(*ARCHIVERS)
    upload_blocks(cluster, [64 * KIB] * 400)
    end_time = int(time.time()) + WINDOW_S
    start, end = (time.strftime("%T", time.gmtime(end_time - age_s)) for age_s in (WINDOW_S, 0))
    nightly = f'[nightly]\nstart = "{start}"\nend = "{end}"\ntime_zone = "UTC"\nolder_than = "0s"'
    cluster.initialize(**CLUSTER_SHAPE, **create_slow_topology(100e3, nightly))
    cluster.start(*ARCHIVERS)
    status = poll_job_status(cluster, lambda status: status["stripes_in_flight"], WINDOW_S)
    assert status["state"] == "running"
    time.sleep(max(0, end_time - 3 - time.time()))
    cluster.stop(*ARCHIVERS)

    cluster.initialize(**CLUSTER_SHAPE, settings=nightly)
    time.sleep(max(0, end_time + 5 - time.time()))
    stripe_count = len(list_stripes(cluster))
    cluster.start(*ARCHIVERS)
    assert poll_job_end(cluster)["state"] in ENDED_STATES
    assert len(list_stripes(cluster)) == stripe_count
