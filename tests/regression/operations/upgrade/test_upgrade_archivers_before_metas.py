"""Archivers that are upgraded from 0.1.0 before the metas still finish the upgrade."""

from collections.abc import Callable
from pathlib import Path

from support.archival import upload_blocks
from support.cluster import Cluster, wait_until
from support.monitoring import get_status_line, list_names
from support.old_release import start_old_release
from support.processes import restart_processes


def test_upgrade_finishes(old_binary: Path, create_cluster: Callable[..., Cluster]) -> None:
    cluster = create_cluster(start=False, rack_count=3, nodes_per_rack=1)
    start_old_release(old_binary, cluster)
    upload_blocks(cluster, [9000])
    for role in ("archiver", "node", "meta", "gateway"):
        for name in list_names(cluster, role):
            restart_processes(cluster, name)
    wait_until(lambda: not get_status_line(cluster, "Upgrade"), "the end of the upgrade", 60)
