"""`maintenance start` refuses a rack with two voters while a third voter is down.

The check does not apply to loopback hosts, so each machine is a network namespace.
"""

from collections.abc import Callable

import pytest

from support.archival import upload_blocks
from support.availability import is_serving
from support.cluster import wait_until
from support.metalog_cluster import VOTERS
from support.monitoring import list_names, wait_for_node_state
from support.namespace_cluster import NamespaceCluster

MACHINES = dict(zip(VOTERS, ("r0n0", "r0n1", "r1n0", "r2n0", "r3n0")))


@pytest.mark.xfail(strict=True, reason="a maintenance is accepted that leaves two of five voters")
def test_maintenance_without_quorum_is_refused(
    start_namespace_cluster: Callable[..., NamespaceCluster]
) -> None:
    cluster = start_namespace_cluster(machines=MACHINES, rack_count=4, nodes_per_rack=2)
    upload_blocks(cluster, [100_000] * 10)
    cluster.stop("meta4")
    wait_until(lambda: is_serving(cluster), "service with four voters")
    wait_for_node_state(cluster, "up", *list_names(cluster, "node"))
    result = cluster.run("maintenance", "start", "r0", "--for", "2h", check=False)
    assert result.returncode != 0, result.stdout
