"""`drain --disk PATH` empties the disk at PATH, although an absent disk had that path before."""

import shutil
from collections.abc import Callable
from pathlib import Path

from support.archival import upload_blocks
from support.cluster import Cluster
from support.disks import get_disk_paths, list_disk_files, wait_for_disk_state
from support.polling import poll_until


def test_drain_empties_disk_at_path(tmp_path: Path, start_cluster: Callable[..., Cluster]) -> None:
    disks = get_disk_paths(tmp_path, ["r0n0"], 3)
    paths = disks["r0n0"]
    cluster = start_cluster(nodes_per_rack=2, node_disks=disks)
    upload_blocks(cluster, [100_000] * 100)
    cluster.stop("r0n0")
    shutil.rmtree(paths[0])
    paths[1].rename(paths[0])
    paths[2].rename(paths[1])
    cluster.start("r0n0")
    cluster.run("drain", "r0n0", "--disk", paths[0])
    assert poll_until(lambda: not list_disk_files(paths[0]), 3)

    # The dead disk is replaced at the path that the shift has left empty.
    cluster.run("disk", "replace", "r0n0", paths[2])
    wait_for_disk_state(cluster, "r0n0", paths[2], "up")
