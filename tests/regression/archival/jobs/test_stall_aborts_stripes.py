"""A stall that outlasts the node leases aborts no stripe."""

import time
from collections.abc import Callable

from support.archival import (
    BLOCK_SIZE,
    create_slow_topology,
    start_job,
    upload_blocks,
    verify_archived_cluster,
    wait_for_job,
)
from support.cluster import Cluster, wait_until
from support.monitoring import find_metric, list_names, wait_for_leases
from support.namespace_cluster import NamespaceCluster
from support.status_page import get_leader

# Longer than a lease and than a flow's TCP user timeout.
STALL_S = 3.5
BLOCK_COUNT = 40
CAP_BYTES_PER_S = 100e3


def sum_node_metric(cluster: Cluster, series: str) -> float:
    return sum(find_metric(cluster, name, series) or 0 for name in list_names(cluster, "node"))


def start_transfers(cluster: Cluster) -> dict[str, bytes]:
    objects = upload_blocks(cluster, [BLOCK_SIZE] * BLOCK_COUNT)
    start_job(cluster)
    series = 'node_transferred_bytes_total{class="archival",direction="in"}'
    wait_until(lambda: sum_node_metric(cluster, series) > 0, "the first flow")
    return objects


def finish_without_aborts(cluster: Cluster, objects: dict[str, bytes]) -> None:
    # A node that is still in TCP's backoff cannot confirm rates, which a higher share tolerates.
    cluster.run("archive", "set-share", "30%")
    status = wait_for_job(cluster)
    assert (status["archived_blocks"], status["failed_attempts"]) == (BLOCK_COUNT, 0)
    verify_archived_cluster(cluster, objects)


def test_stripes_outlast_paused_nodes_archivers_and_voters(create_cluster) -> None:
    cluster = create_cluster(**create_slow_topology(CAP_BYTES_PER_S / 4))
    leader = get_leader(cluster)
    cluster.stop(*(name for name in list_names(cluster, "archiver") if name != leader))
    objects = start_transfers(cluster)

    for role in ("node", "archiver", "meta"):
        names = [leader] if role == "archiver" else list_names(cluster, role)
        cluster.pause(*names)
        time.sleep(STALL_S)
        cluster.resume(*names)
        wait_for_leases(cluster)
        assert sum_node_metric(cluster, "node_running_tasks") > 0

    finish_without_aborts(cluster, objects)


def test_flows_resume_after_their_machines_were_unreachable(
    start_namespace_cluster: Callable[..., NamespaceCluster],
) -> None:
    cluster = start_namespace_cluster(
        rack_count=5, nodes_per_rack=3, **create_slow_topology(CAP_BYTES_PER_S)
    )
    objects = start_transfers(cluster)
    nodes = list_names(cluster, "node")

    cluster.partition_network(nodes, nodes + list_names(cluster, "archiver"))
    time.sleep(STALL_S)
    cluster.heal_network()

    finish_without_aborts(cluster, objects)
    assert sum_node_metric(cluster, "node_flow_reconnections_total") > 0
