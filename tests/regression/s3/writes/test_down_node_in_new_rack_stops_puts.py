"""A rack that was added to a cluster of one rack is down: PUTs succeed once it is drained.

Until then the cluster has two racks, and no write may put all three replicas into one.
"""

from collections.abc import Callable

from support.archival import BUCKET
from support.cluster import Cluster
from support.processes import restart_processes
from support.raw_s3 import RawS3Client


def test_put_succeeds_once_new_rack_is_drained(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(rack_count=1, nodes_per_rack=3)
    cluster.initialize(rack_count=2, nodes_per_rack=3)
    cluster.start("r1n0")
    cluster.stop("r1n0")
    restart_processes(cluster, "gateway0")  # Loads the current cluster view.
    response = RawS3Client(cluster).send_request("PUT", f"/{BUCKET}/photo", bytes(100_000))
    assert response.status_code == 503
    assert "at most 2 in one rack" in response.get_element("Message")

    cluster.run("drain", "r1", "--no-wait")
    response = RawS3Client(cluster).send_request("PUT", f"/{BUCKET}/photo", bytes(100_000))
    assert response.status_code == 200, response.get_element("Message")
