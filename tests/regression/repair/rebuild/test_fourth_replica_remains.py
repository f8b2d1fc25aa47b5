"""A fourth replica is dropped even if that was impossible when it became surplus."""

from collections.abc import Callable

from support.archival import upload_blocks
from support.cluster import Cluster, wait_until
from support.disks import NO_SCRUB_SETTINGS, list_holders
from support.polling import poll_until
from support.storage import run_fsck


def test_surplus_replica_in_a_fourth_rack_is_dropped(start_cluster: Callable[..., Cluster]) -> None:
    settings = NO_SCRUB_SETTINGS + 'repair_delay = "2s"\n'
    cluster = start_cluster(rack_count=4, nodes_per_rack=2, pack_objects=False, settings=settings)
    upload_blocks(cluster, [100_000])
    racks = [node[:2] for node in list_holders(cluster)[0]]
    (empty_rack,) = {"r0", "r1", "r2", "r3"} - set(racks)
    empty_nodes, lost_nodes = ([f"{rack}n0", f"{rack}n1"] for rack in (empty_rack, racks[0]))

    def list_racks() -> list[str]:
        return [node[:2] for node in list_holders(cluster)[0]]

    # With two racks left, the lost replica stays listed beside its replacement.
    cluster.stop(*empty_nodes)
    cluster.stop(*lost_nodes)
    wait_until(lambda: len(list_racks()) == 4, "the replacement of the lost replica")
    # A replica in maintenance does not count toward the three that allow a drop.
    maintenance_rack = min(racks[1:], key=list_racks().count)
    cluster.run("maintenance", "start", maintenance_rack, "--for", "1h")
    cluster.start(*empty_nodes)
    wait_until(lambda: len(set(list_racks())) == 4, "the move of the misplaced replica")
    cluster.stop("archiver0", "archiver1")
    cluster.start(*lost_nodes)
    cluster.run("maintenance", "end", maintenance_rack)
    assert len(list_racks()) == 4

    cluster.start("archiver0", "archiver1")
    assert poll_until(lambda: len(list_racks()) == 3, 40)
    assert run_fsck(cluster)["problem_counts"] == {}
