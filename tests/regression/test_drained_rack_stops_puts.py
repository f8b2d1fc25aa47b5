"""A cluster of two racks accepts PUTs after all nodes of one rack were drained."""

from collections.abc import Callable

import pytest

from support.archival import BUCKET
from support.cluster import Cluster
from support.processes import restart_processes
from support.raw_s3 import RawS3Client


@pytest.mark.xfail(strict=True, reason="placement requires a copy in the drained rack")
def test_put_succeeds_without_drained_rack(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(rack_count=2, nodes_per_rack=3)
    for index in range(3):
        cluster.run("drain", f"r1n{index}")
    restart_processes(cluster, "gateway0")  # Loads the current cluster view.
    response = RawS3Client(cluster).send_request("PUT", f"/{BUCKET}/photo", bytes(100_000))
    assert response.status_code == 200, response.get_element("Message")
