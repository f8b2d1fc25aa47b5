"""In a cluster of three nodes, one disk of each node can be drained at the same time."""

from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from support.archival import upload_blocks
from support.cluster import Cluster
from support.disks import get_disk_paths
from support.monitoring import list_names
from support.processes import run_with_timeout

NODES = ("r0n0", "r1n0", "r2n0")


def test_concurrent_drains_end(tmp_path: Path, start_cluster: Callable[..., Cluster]) -> None:
    disks = get_disk_paths(tmp_path, NODES, 2)
    cluster = start_cluster(pack_objects=False, node_disks=disks)
    upload_blocks(cluster, [20_000] * 300)

    def drain_first_disk(node: str) -> int:
        arguments = ("drain", node, "--disk", disks[node][0])
        return run_with_timeout(cluster, *arguments, timeout_s=30).returncode

    # No block moves before all three drains are recorded.
    archivers = list_names(cluster, "archiver")
    cluster.stop(*archivers)
    for node in NODES:
        cluster.run("drain", node, "--disk", disks[node][0], "--no-wait")
    cluster.start(*archivers)
    with ThreadPoolExecutor(len(NODES)) as pool:
        assert list(pool.map(drain_first_disk, NODES)) == [0, 0, 0]
