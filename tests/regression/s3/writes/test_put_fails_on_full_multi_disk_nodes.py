"""PUTs succeed while three nodes in three racks are nearly empty.

The other nodes have two disks each. Neither has room for a block, but their free bytes add up to
more than one.
"""

import os
import time
from collections.abc import Callable
from pathlib import Path

from support.archival import BUCKET
from support.cluster import Cluster
from support.disks import get_disk_paths
from support.raw_s3 import RawS3Client
from support.s3 import MIB
from support.topology_file import edit_topology, use_fixed_weights

NODES_PER_RACK = 14
SMALL_NODES = [f"r{rack}n{index}" for rack in range(3) for index in range(1, NODES_PER_RACK)]


def test_puts_succeed_beside_full_nodes(
    tmp_path: Path, create_cluster: Callable[..., Cluster]
) -> None:
    disks = get_disk_paths(tmp_path, SMALL_NODES, 2)
    cluster = create_cluster(
        start=False, rack_count=3, nodes_per_rack=NODES_PER_RACK, node_disks=disks
    )
    edit_topology(cluster, lambda text: text.replace("disks = ", 'capacity = "2MiB"\ndisks = '))
    use_fixed_weights(cluster)
    cluster.start()
    client = RawS3Client(cluster)
    client.send_checked("PUT", f"/{BUCKET}/")
    body = os.urandom(MIB)
    for index in range(100):
        client.send_request("PUT", f"/{BUCKET}/filler-{index}", body)
    for index in range(20):
        time.sleep(1)  # The gateway avoids a node for 3 s after a failure.
        response = client.send_request("PUT", f"/{BUCKET}/object-{index}", body)
        assert response.status_code == 200, response.get_element("Message")
