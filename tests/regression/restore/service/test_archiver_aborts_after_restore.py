"""No process exits if a restore removes nodes from the topology during a job.

Two racks are added after the backup, and are down during the restore.
"""

from collections.abc import Callable

from support.archival import (
    create_slow_topology,
    start_job,
    upload_blocks,
    wait_for_stripes_in_flight,
)
from support.backups import create_backup, restore_backup
from support.cluster import Cluster
from support.metalog_cluster import VOTERS
from support.monitoring import list_names, wait_for_leases, wait_until_healthy
from support.polling import poll_until
from support.processes import is_running

ADDED_NODES = [f"r{rack}n{index}" for rack in (4, 5) for index in range(4)]


def test_archiver_survives_restore(start_cluster: Callable[..., Cluster]) -> None:
    topology = create_slow_topology(100e3)
    cluster = start_cluster(rack_count=4, nodes_per_rack=4, **topology)
    upload_blocks(cluster, [70_000] * 300)
    backup = create_backup(cluster)
    cluster.initialize(rack_count=6, **topology)
    cluster.start()
    wait_for_leases(cluster)
    start_job(cluster)
    wait_for_stripes_in_flight(cluster)

    cluster.stop(*VOTERS, *ADDED_NODES)
    restore_backup(cluster, backup)
    poll_until(cluster.list_crashes, 6)
    assert cluster.list_crashes() == []
    wait_until_healthy(cluster, *VOTERS)
    for name in set(list_names(cluster)) - {*ADDED_NODES, *VOTERS}:
        assert is_running(cluster, name), name
