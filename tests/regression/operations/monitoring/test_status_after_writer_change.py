"""`status` calls no running node down after a change of the metadata writer."""

import json
import time
from collections.abc import Callable

from support.cluster import Cluster
from support.monitoring import list_names, wait_for_node_state, wait_for_writer


def test_running_nodes_are_not_down(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(rack_count=4, nodes_per_rack=2)
    for _ in range(4):
        wait_for_node_state(cluster, "up", *list_names(cluster, "node"))
        writer = wait_for_writer(cluster)
        cluster.stop(writer)
        deadline = time.monotonic() + 4
        while time.monotonic() < deadline:
            result = cluster.run("status", "--json", check=False)
            if result.returncode == 0:
                assert "down" not in [node["state"] for node in json.loads(result.stdout)["nodes"]]
        cluster.start(writer)
