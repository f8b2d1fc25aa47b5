"""`--unread-for` leaves the blocks whose GET was answered before the job started."""

import os
import signal
from collections.abc import Callable

import pytest

from support.archival import BUCKET, run_job, upload_blocks
from support.cluster import Cluster, wait_until
from support.monitoring import wait_for_leases
from support.objects import verify_objects
from support.processes import is_running, restart_processes
from support.s3 import KIB


@pytest.mark.parametrize("stop_signal", [None, signal.SIGTERM, signal.SIGKILL])
def test_read_blocks_are_not_archived(
    start_cluster: Callable[..., Cluster], stop_signal: signal.Signals | None
) -> None:
    cluster = start_cluster(rack_count=4, nodes_per_rack=4, pack_objects=False)
    objects = upload_blocks(cluster, [16 * KIB] * 30)
    wait_for_leases(cluster)
    verify_objects(cluster.create_s3_client(), BUCKET, objects)
    if stop_signal:
        os.kill(cluster.get_process("gateway0")["pid"], stop_signal)
        wait_until(lambda: not is_running(cluster, "gateway0"), "the gateway exits")
        restart_processes(cluster, "gateway0")
    assert run_job(cluster, "--bucket", BUCKET, "--unread-for", "7d")["archived_blocks"] == 0
