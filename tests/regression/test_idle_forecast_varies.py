"""`archive plan` forecasts the same duration each time on an idle cluster."""

import time
from collections.abc import Callable

import pytest

from support.archival import BLOCK_SIZE, upload_blocks
from support.cluster import Cluster
from support.monitoring import wait_for_leases
from support.processes import restart_processes


@pytest.mark.xfail(strict=False, reason="forecasts of the default strategy differ by up to 18%")
def test_idle_forecasts_agree(create_cluster: Callable[..., Cluster]) -> None:
    cluster = create_cluster(node_link="8Mbit/s", uplink="8Mbit/s")
    upload_blocks(cluster, [BLOCK_SIZE] * 40)
    restart_processes(cluster)  # No process remembers the load of the uploads.
    wait_for_leases(cluster)
    durations_s = []
    for _ in range(12):
        time.sleep(1)  # The archiver takes a new load sample.
        durations_s.append(cluster.run_json("archive", "plan", "--older-than", "0s")["elapsed_s"])
        assert max(durations_s) <= 1.05 * min(durations_s)
