"""A leading archiver of 0.1.0 repairs onto the replaced disk of an upgraded node."""

import shutil
from collections.abc import Callable
from pathlib import Path

import pytest

from support.archival import upload_blocks
from support.cluster import Cluster, wait_until
from support.old_release import start_old_release, upgrade_roles
from support.polling import poll_until
from support.storage import get_space


@pytest.mark.xfail(strict=True, reason="version 0.1.0 names no disk, which means the retired one")
def test_old_leader_repairs_onto_replaced_disk(
    old_binary: Path, create_cluster: Callable[..., Cluster]
) -> None:
    # With three nodes, only the replaced disk can take the third replica.
    cluster = create_cluster(start=False, rack_count=3, nodes_per_rack=1)
    start_old_release(old_binary, cluster)
    upload_blocks(cluster, [9000] * 5)
    upgrade_roles(cluster, "meta", "node")
    cluster.stop("r0n0")
    shutil.rmtree(cluster.directory / "r0n0")
    cluster.run("disk", "replace", "r0n0")
    cluster.start("r0n0")
    wait_until(lambda: get_space(cluster)["damaged_copy_count"] > 0, "the report of lost copies")
    assert poll_until(lambda: get_space(cluster)["damaged_copy_count"] == 0, 15)
