"""PUTs succeed while three nodes in three racks are nearly empty.

The other nodes have two disks each. Neither has room for a block, but their free bytes add up to
more than one.
"""

import contextlib
import os
import re
import time
from collections.abc import Callable
from pathlib import Path

import pytest

from support.archival import BUCKET
from support.cluster import Cluster, wait_until
from support.disks import get_disk_paths, list_disk_files
from support.mounts import mount_tmpfs
from support.raw_s3 import RawS3Client
from support.s3 import MIB
from support.topology_file import edit_topology, use_fixed_weights

NODES_PER_RACK = 14
SMALL_NODES = [f"r{rack}n{index}" for rack in range(3) for index in range(1, NODES_PER_RACK)]
LARGE_NODES = [f"r{rack}n0" for rack in range(3)]


@pytest.mark.parametrize("placement", ["by-capacity", "fixed-weights"])
def test_puts_succeed_beside_full_nodes(
    tmp_path: Path,
    cleanup: contextlib.ExitStack,
    create_cluster: Callable[..., Cluster],
    placement: str,
) -> None:
    directory = cleanup.enter_context(mount_tmpfs(tmp_path / "memory", "size=1g"))
    disks = get_disk_paths(directory, SMALL_NODES, 2) | get_disk_paths(directory, LARGE_NODES)
    cluster = create_cluster(
        start=False,
        rack_count=3,
        nodes_per_rack=NODES_PER_RACK,
        node_settings='capacity = "2MiB"',
        node_disks=disks,
    )
    # By capacity, a small node is only filled to the cluster's usage, which this makes over 55%.
    edit_topology(cluster, lambda text: re.sub(r'"2MiB"(?=\ndisks = [^,]*?\])', '"2GiB"', text))
    if placement == "fixed-weights":
        use_fixed_weights(cluster)
    cluster.start()
    client = RawS3Client(cluster)
    client.send_checked("PUT", f"/{BUCKET}/")
    body = os.urandom(MIB)
    for index in range(100):
        client.send_request("PUT", f"/{BUCKET}/filler-{index}", body)

    def fill_most_nodes() -> bool:
        client.send_request("PUT", f"/{BUCKET}/filler-{time.monotonic_ns()}", body)
        full_nodes = [node for node in SMALL_NODES if all(map(list_disk_files, disks[node]))]
        return len(full_nodes) > len(SMALL_NODES) // 2

    wait_until(fill_most_nodes, "most small nodes are full")
    for index in range(20):
        time.sleep(1)  # The gateway avoids a node for 3 s after a failure.
        response = client.send_request("PUT", f"/{BUCKET}/object-{index}", body)
        assert response.status_code == 200, response.get_element("Message")
