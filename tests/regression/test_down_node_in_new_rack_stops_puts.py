"""A cluster of one rack accepts PUTs while an empty node that registered in a new rack is down."""

from collections.abc import Callable

import pytest

from support.archival import BUCKET
from support.cluster import Cluster
from support.processes import restart_processes
from support.raw_s3 import RawS3Client


@pytest.mark.xfail(strict=True, reason="placement requires a copy in the new rack")
def test_put_succeeds_without_new_rack(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(rack_count=1, nodes_per_rack=3)
    cluster.initialize(rack_count=2, nodes_per_rack=3)
    cluster.start("r1n0")
    cluster.stop("r1n0")
    restart_processes(cluster, "gateway0")  # Loads the current cluster view.
    response = RawS3Client(cluster).send_request("PUT", f"/{BUCKET}/photo", bytes(100_000))
    assert response.status_code == 200, response.get_element("Message")
