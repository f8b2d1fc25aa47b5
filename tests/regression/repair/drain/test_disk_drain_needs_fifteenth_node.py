"""With 14 nodes, `drain --disk` moves the pieces of stripes to other disks of the same node."""

from collections.abc import Callable
from pathlib import Path

from support.archival import run_job, upload_blocks
from support.cluster import Cluster
from support.disks import get_disk_paths, list_disk_files
from support.polling import poll_until

NODE = "r0n0"


def test_pieces_move_within_node(tmp_path: Path, start_cluster: Callable[..., Cluster]) -> None:
    disks = get_disk_paths(tmp_path, [NODE], 3)
    cluster = start_cluster(rack_count=7, nodes_per_rack=2, pack_objects=False, node_disks=disks)
    upload_blocks(cluster, [20_000] * 150)
    run_job(cluster)
    path = max(disks[NODE], key=lambda path: len(list_disk_files(path)))
    cluster.run("drain", NODE, "--disk", path, "--no-wait")
    assert poll_until(lambda: not list_disk_files(path), 25)
