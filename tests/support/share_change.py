"""Lowers the share during a job, and checks the traffic against the new cap."""

import time
from collections.abc import Callable

from support.archival import get_job_status, start_job, upload_blocks, wait_for_stripes_in_flight
from support.archival_traffic import TrafficCapture
from support.monitoring import wait_for_leases
from support.namespace_cluster import NamespaceCluster
from support.s3 import MIB

LINK_BYTES_PER_S = {"link": 5e6, "uplink": 1e6}
SHARE_CHANGE_DELAY_S = 2
OBSERVATION_S = 15


def verify_lower_share(
    start_namespace_cluster: Callable[..., NamespaceCluster],
    share: float,
    inject_fault: Callable[[NamespaceCluster, str], None] | None = None,
) -> None:
    """Asserts that `share` is refused, or holds from SHARE_CHANGE_DELAY_S after `set-share`.

    `inject_fault(cluster, leader)` runs just before that command.
    """
    cluster = start_namespace_cluster(
        rack_count=4,
        nodes_per_rack=4,
        pack_objects=False,
        node_link=f"{LINK_BYTES_PER_S['link']:.0f}B/s",
        uplink=f"{LINK_BYTES_PER_S['uplink']:.0f}B/s",
    )
    upload_blocks(cluster, [MIB] * 100)
    wait_for_leases(cluster)
    with TrafficCapture(cluster) as capture:
        start_job(cluster)
        leader = wait_for_stripes_in_flight(cluster)["leader"]
        time.sleep(4)  # The flows reach their rates.
        start_time = time.time()
        get_job_status(cluster)
        command_latency_s = max(0.5, 2 * (time.time() - start_time))
        if inject_fault:
            inject_fault(cluster, leader)
        command_time = time.time() + command_latency_s
        result = cluster.run("archive", "set-share", share, check=False)
        if result.returncode != 0:
            assert "no archiver leader" not in result.stderr
            return
        time.sleep(max(0, command_time + OBSERVATION_S - time.time()))
    caps_bytes_per_s = {kind: share * rate for kind, rate in LINK_BYTES_PER_S.items()}
    violations = capture.list_violations(caps_bytes_per_s, command_time + SHARE_CHANGE_DELAY_S)
    assert not violations, f"traffic over the cap of {share=}: {violations}"
