"""Decodes avoid two holders whose links to the other nodes are slow."""

from collections.abc import Callable

from stripeline_lab.linux import run_command
from support.archival import run_job, upload_blocks
from support.namespace_cluster import NamespaceCluster
from support.polling import poll_until
from support.storage import list_stripes, wait_until_settled

SLOW_NODES, DEAD_NODE = ["r1n0", "r3n0"], "r0n0"


def test_stripes_are_repaired(start_namespace_cluster: Callable[..., NamespaceCluster]) -> None:
    settings = '[maintenance]\nrepair_delay = "2s"\nrebalance_threshold = 0'
    cluster = start_namespace_cluster(
        rack_count=5, nodes_per_rack=3, pack_objects=False, settings=settings
    )
    upload_blocks(cluster, [1_000_000] * 60)
    run_job(cluster)
    wait_until_settled(cluster)
    commands = ["qdisc add dev eth0 root handle 1: htb"]
    for index, peer in enumerate(cluster.list_processes("node"), 1):
        commands += [
            f"class add dev eth0 parent 1: classid 1:{index} htb rate 160kbit",
            f"filter add dev eth0 parent 1: protocol ip u32 match ip dst {peer['host']}"
            f" flowid 1:{index}",
        ]
    for node in SLOW_NODES:
        with cluster.enter_machine(node):
            run_command(["tc", "-batch", "-"], commands)
    cluster.stop(DEAD_NODE)

    def is_repaired() -> bool:
        stripes = list_stripes(cluster)
        return all(piece["node"] != DEAD_NODE for stripe in stripes for piece in stripe["pieces"])

    assert poll_until(is_repaired, 75)
