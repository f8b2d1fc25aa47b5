"""`maintenance start` refuses a rack with two voters while a third voter is down.

Loopback hosts are not compared, so the first test makes each machine a network namespace.
"""

import re
from collections.abc import Callable

import pytest

from support.archival import upload_blocks
from support.availability import is_serving
from support.cluster import Cluster, wait_until
from support.metalog_cluster import VOTERS
from support.monitoring import is_healthy, list_names, wait_for_node_state
from support.namespace_cluster import NamespaceCluster
from support.topology_file import edit_topology

MACHINES = dict(zip(VOTERS, ("r0n0", "r0n1", "r1n0", "r2n0", "r3n0")))


@pytest.mark.parametrize("is_cut_off", [False, True])
def test_maintenance_without_quorum_is_refused(
    start_namespace_cluster: Callable[..., NamespaceCluster], is_cut_off: bool
) -> None:
    cluster = start_namespace_cluster(machines=MACHINES, rack_count=4, nodes_per_rack=2)
    upload_blocks(cluster, [100_000] * 10)
    if is_cut_off:
        cluster.partition_network(["meta4"], VOTERS[:4])
        wait_until(lambda: not is_healthy(cluster, "meta4"), "meta4 misses its writer")
    else:
        cluster.stop("meta4")
    wait_until(lambda: is_serving(cluster), "service with four voters")
    wait_for_node_state(cluster, "up", *list_names(cluster, "node"))
    result = cluster.run("maintenance", "start", "r0", "--for", "2h", check=False)
    assert result.returncode != 0, result.stdout


def test_voters_count_by_their_declared_rack(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(rack_count=4, nodes_per_rack=2)
    edit_topology(cluster, lambda text: re.sub(r'(name = "meta[012]")', r'\1\nrack = "r0"', text))
    cluster.run("maintenance", "start", "r0n0", "--for", "2h")
    result = cluster.run("maintenance", "start", "r0n1", "--for", "2h", check=False)
    assert "in_maintenance=[meta0, meta1, meta2]" in result.stderr
