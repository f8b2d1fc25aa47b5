"""A process answers /health while 64 connections to its metrics port send nothing."""

import contextlib
import time
from collections.abc import Callable

from support.cluster import Cluster
from support.monitoring import fetch_monitoring_page
from support.s3 import METRICS_PORT_OFFSET, connect_to_gateway


def test_health_is_served_beside_idle_connections(
    start_cluster: Callable[..., Cluster], cleanup: contextlib.ExitStack
) -> None:
    cluster = start_cluster()
    for _ in range(64):
        cleanup.enter_context(connect_to_gateway(cluster, METRICS_PORT_OFFSET))
    for _ in range(10):
        time.sleep(0.2)
        assert fetch_monitoring_page(cluster, "gateway0", "/health", timeout_s=5).status_code == 200
