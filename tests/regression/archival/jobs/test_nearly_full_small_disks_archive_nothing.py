"""Nodes whose small file systems are 96% full archive their blocks."""

import contextlib
import shutil
import subprocess
from collections.abc import Callable
from pathlib import Path

from support.archival import start_job, upload_blocks
from support.cluster import Cluster
from support.job_progress import poll_job_status
from support.mounts import mount_tmpfs
from support.processes import restart_processes
from support.s3 import KIB
from support.storage import list_blocks

NODES = [f"r{rack}n{index}" for rack in range(8) for index in range(2)]
USED_FRACTION = 0.96


def test_nearly_full_disks_archive(
    tmp_path: Path, cleanup: contextlib.ExitStack, start_cluster: Callable[..., Cluster]
) -> None:
    disks = {
        node: [cleanup.enter_context(mount_tmpfs(tmp_path / node, "size=512m"))] for node in NODES
    }
    cluster = start_cluster(rack_count=8, nodes_per_rack=2, node_disks=disks)
    upload_blocks(cluster, [256 * KIB] * 1200)
    expected_count = len(list_blocks(cluster)) // 2
    for (path,) in disks.values():
        size_bytes = round(shutil.disk_usage(path).used / USED_FRACTION)
        subprocess.run(["mount", "-o", f"remount,size={size_bytes}", path], check=True)
    restart_processes(cluster)  # No process remembers the earlier free space.
    start_job(cluster)
    status = poll_job_status(cluster, lambda status: status["archived_blocks"] > 0, 20)
    assert status["archived_blocks"] > 0, status["stall_cause"]
    status = poll_job_status(cluster, lambda status: status["archived_blocks"] >= expected_count)
    assert status["archived_blocks"] >= expected_count
