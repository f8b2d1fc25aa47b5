"""A node's certificate does not renew the lease of another node, which would stop archival."""

from collections.abc import Callable

from support.archival import run_job, upload_blocks
from support.cluster import Cluster
from support.monitoring import list_names, wait_for_leases
from support.processes import restart_processes
from support.raw_rpc import call_rpc, get_node_record
from support.s3 import KIB

CALLER = "r0n0"
NODE_COUNT = 14


def test_renewal_for_other_node_is_refused(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(rack_count=NODE_COUNT // 2, nodes_per_rack=2)
    upload_blocks(cluster, [64 * KIB] * 20)
    own_id = get_node_record(cluster, CALLER).get(1, 0)
    wait_for_leases(cluster)
    for node_id in set(range(NODE_COUNT)) - {own_id}:
        request = {1: node_id, 2: 1 << 62}  # An incarnation that the node never reaches.
        for archiver in list_names(cluster, "archiver"):
            code, _ = call_rpc(cluster, CALLER, archiver, "RenewLeaseRequest", request)
            assert code != 0

    restart_processes(cluster, *list_names(cluster, "node"))
    wait_for_leases(cluster)
    assert run_job(cluster)["state"] == "done"
