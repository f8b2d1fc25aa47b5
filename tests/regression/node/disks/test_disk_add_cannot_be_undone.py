"""A `disk add` with a mistyped path is refused, or `drain` and `disk remove` take it back."""

import re
from collections.abc import Callable
from pathlib import Path

from support.cluster import Cluster
from support.disks import get_disk_state
from support.monitoring import find_metric
from support.polling import poll_until
from support.processes import restart_processes, run_with_timeout

NODE = "r0n0"


def test_mistyped_disk_is_forgotten(tmp_path: Path, start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster()
    path = tmp_path / "mistyped"

    def is_alert_active() -> bool:
        series = re.escape(f'node_disk_out_of_service{{disk="{path}"}}')
        return bool(find_metric(cluster, NODE, series))

    run_with_timeout(cluster, "disk", "add", NODE, path, timeout_s=30)
    poll_until(is_alert_active, 5)
    run_with_timeout(cluster, "drain", NODE, "--disk", path, timeout_s=20)
    cluster.run("disk", "remove", NODE, path, check=False)
    restart_processes(cluster, NODE)
    assert not poll_until(is_alert_active, 3)
    assert get_disk_state(cluster, NODE, path) is None
