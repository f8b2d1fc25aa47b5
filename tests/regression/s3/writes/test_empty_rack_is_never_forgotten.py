"""A cluster of one rack accepts PUTs after that rack was renamed while it was empty."""

from collections.abc import Callable

from support.archival import BUCKET
from support.cluster import Cluster, wait_until
from support.raw_s3 import RawS3Client
from support.topology_file import edit_topology


def test_put_succeeds_after_rack_rename(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(rack_count=1, nodes_per_rack=4)
    cluster.stop()
    edit_topology(cluster, lambda text: text.replace('"r0"', '"hall-a"'))
    cluster.start()
    wait_until(lambda: cluster.run_json("status")["ready"], "the cluster is ready")
    for index in range(5):
        response = RawS3Client(cluster).send_request("PUT", f"/{BUCKET}/{index}", bytes(1000))
        assert response.status_code == 200, response.get_element("Message")
