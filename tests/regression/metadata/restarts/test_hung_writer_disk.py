"""Reads and writes continue while the disk of the metadata writer hangs."""

import contextlib
from collections.abc import Callable

from support.archival import upload_blocks
from support.availability import AvailabilityProbe, verify_availability
from support.cluster import Cluster
from support.metalog_cluster import VOTERS
from support.monitoring import wait_for_leases, wait_for_writer
from support.voter_disks import HangingDisk


def test_service_continues(
    create_cluster: Callable[..., Cluster],
    cleanup: contextlib.ExitStack,
) -> None:
    cluster = create_cluster(start=False, rack_count=3, nodes_per_rack=1)
    disks = {voter: HangingDisk(cluster, voter, cleanup) for voter in VOTERS}
    cluster.start()
    upload_blocks(cluster, [1000])
    wait_for_leases(cluster)
    with AvailabilityProbe(cluster, timeout_s=10) as probe:
        disks[wait_for_writer(cluster)].hang()
        verify_availability(probe, max_outage_s=15, duration_s=30)
