"""Every object stays readable without the racks of a maintenance that was accepted during a job."""

from collections.abc import Callable

from support.archival import (
    create_slow_topology,
    start_job,
    upload_blocks,
    wait_for_job,
    wait_for_stripes_in_flight,
)
from support.cluster import Cluster
from support.monitoring import list_names
from support.readability import list_unreadable_keys
from support.s3 import MIB

RACKS = ("r0", "r1")


def test_objects_are_readable_during_maintenance(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(
        rack_count=6, nodes_per_rack=4, pack_objects=False, **create_slow_topology(500e3)
    )
    objects = upload_blocks(cluster, [MIB // 2] * 100)
    start_job(cluster)
    wait_for_stripes_in_flight(cluster)
    result = cluster.run("maintenance", "start", *RACKS, "--for", "2h", check=False)
    wait_for_job(cluster)
    if result.returncode == 0:
        cluster.stop(*(name for name in list_names(cluster, "node") if name.startswith(RACKS)))
    assert list_unreadable_keys(cluster, objects) == []
