"""The cap also holds on the links behind which the archivers run, which their messages cross."""

from collections.abc import Callable

from support.archival import BLOCK_SIZE, run_job, upload_blocks
from support.archival_traffic import TrafficCapture
from support.monitoring import wait_for_leases
from support.namespace_cluster import NamespaceCluster

CAPS_BYTES_PER_S = {"link": 0.3 * 100e6 / 8, "uplink": 0.3 * 8e6 / 8}


def test_cap_holds_on_links_of_archiver(
    start_namespace_cluster: Callable[..., NamespaceCluster]
) -> None:
    cluster = start_namespace_cluster(
        machines={"archiver0": "r0n0", "archiver1": "r0n0"},
        rack_count=8,
        nodes_per_rack=4,
        node_link="100Mbit/s",
        uplink="8Mbit/s",
        pack_objects=False,
    )
    upload_blocks(cluster, [BLOCK_SIZE] * 800)
    wait_for_leases(cluster)
    with TrafficCapture(cluster) as capture:
        run_job(cluster)
    assert capture.list_violations(CAPS_BYTES_PER_S) == []
