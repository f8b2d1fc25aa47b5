"""`status` counts no space on a node that is down."""

from collections.abc import Callable

from support.archival import upload_blocks
from support.cluster import Cluster
from support.monitoring import list_names, wait_for_node_state


def test_dead_nodes_have_no_space(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster()
    upload_blocks(cluster, [100_000])
    names = list_names(cluster, "node")
    cluster.stop(*names)
    wait_for_node_state(cluster, "down", *names)
    assert {node["free_bytes"] for node in cluster.run_json("status")["nodes"]} == {0}
    assert " 0 B used, 0 B free" in cluster.run("status").stdout
