"""A node starts with its added disk after the disk of its `data_directory` has failed."""

from collections.abc import Callable
from pathlib import Path

import pytest

from stripeline_lab.emulated_disk import EmulatedDisk
from support.archival import upload_blocks
from support.cluster import Cluster
from support.disks import wait_for_disk_state
from support.processes import try_start
from support.topology_file import edit_topology


@pytest.mark.parametrize("fault", ["read-only", "fail"])
def test_node_starts_with_added_disk(
    create_disk: Callable[..., EmulatedDisk],
    create_cluster: Callable[..., Cluster],
    tmp_path: Path,
    fault: str,
) -> None:
    first_disk = create_disk("first")
    create_disk("added")
    first_path, added_path = tmp_path / "first", tmp_path / "added"
    cluster = create_cluster(
        start=False, rack_count=3, nodes_per_rack=1, node_disks={"r0n0": [first_path]}
    )
    edit_topology(
        cluster,
        lambda text: text.replace(f'disks = ["{first_path}"]', f'data_directory = "{first_path}"'),
    )
    cluster.start()
    cluster.run("disk", "add", "r0n0", added_path)
    wait_for_disk_state(cluster, "r0n0", added_path, "up")
    upload_blocks(cluster, [100_000] * 10)
    cluster.stop("r0n0")
    first_disk.set_fault(fault)
    is_started = try_start(cluster, "r0n0")
    first_disk.set_fault("none")
    assert is_started, cluster.read_log("r0n0").splitlines()[-1]
