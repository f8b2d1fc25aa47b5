"""A disk that has lost one file can be drained and removed."""

from collections.abc import Callable
from pathlib import Path

from support.archival import upload_blocks
from support.cluster import Cluster, wait_until
from support.disks import get_disk_paths, list_disk_files
from support.processes import run_with_timeout
from support.storage import run_fsck

NODE = "r0n0"


def test_disk_with_lost_file_is_drained(
    tmp_path: Path, start_cluster: Callable[..., Cluster]
) -> None:
    disks = get_disk_paths(tmp_path, [NODE], 2)
    path = disks[NODE][0]
    cluster = start_cluster(rack_count=4, node_disks=disks)
    upload_blocks(cluster, [100_000] * 80)
    list_disk_files(path)[0].unlink()
    wait_until(lambda: run_fsck(cluster)["ok"], "repair replaces the lost copy")
    assert run_with_timeout(cluster, "drain", NODE, "--disk", path, timeout_s=25).returncode == 0

    def get_usage() -> tuple[int, int]:
        disk = cluster.run_json("disk", "list", NODE)["disks"][0]
        return disk["copy_count"], disk["used_bytes"]

    wait_until(lambda: get_usage() == (0, 0), "the disk is listed as empty")
    cluster.run("disk", "remove", NODE, path)
