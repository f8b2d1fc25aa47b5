"""A node's certificate does not change the links of other nodes.

The certificate of an empty node registers it in each other rack with an uplink of 1 B/s.
"""

from collections.abc import Callable

from support.archival import start_job, upload_blocks
from support.cluster import Cluster
from support.job_progress import poll_job_end
from support.raw_rpc import register_node
from support.s3 import KIB

CALLER = "r4n0"
RACK_FIELD, UPLINK_RATE_FIELD = 2, 6  # Of NodeDeclaration.


def test_job_finishes_after_false_registrations(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(rack_count=5, nodes_per_rack=3)
    cluster.stop(CALLER)
    assert register_node(cluster, CALLER, {}) == 0
    for rack in range(4):
        register_node(cluster, CALLER, {RACK_FIELD: f"r{rack}", UPLINK_RATE_FIELD: 1.0})
    register_node(cluster, CALLER, {})
    upload_blocks(cluster, [64 * KIB] * 20)
    start_job(cluster)
    assert poll_job_end(cluster, timeout_s=25)["stripes_committed"] == 2
