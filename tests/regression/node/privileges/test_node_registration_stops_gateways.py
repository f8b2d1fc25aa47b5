"""One node's registration with a negative placement weight does not stop the gateways."""

import os
from collections.abc import Callable

from support.archival import BUCKET
from support.cluster import Cluster
from support.polling import poll_until
from support.raw_rpc import register_node
from support.raw_s3 import RawS3Client
from support.s3 import MIB

CALLER = "r0n0"
PLACEMENT_WEIGHT_FIELD = 9  # Of NodeDeclaration.


def test_gateway_restarts_after_invalid_registration(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(rack_count=5)
    client = RawS3Client(cluster)
    target = f"/{BUCKET}/photo"
    client.send_checked("PUT", target, os.urandom(MIB))
    cluster.stop(CALLER)
    assert register_node(cluster, CALLER, {PLACEMENT_WEIGHT_FIELD: 1.0}) == 0
    register_node(cluster, CALLER, {PLACEMENT_WEIGHT_FIELD: -1.0})
    cluster.stop("gateway0", "r1n0")
    cluster.start("gateway0", "r1n0", wait=False)
    assert poll_until(
        lambda: client.send_request("GET", target, timeout_s=5).status_code == 200, 20
    )
