"""Writes resume after a voter restarts while each etcd needs 5 s to start."""

from collections.abc import Callable
from pathlib import Path

from support.availability import AvailabilityProbe, verify_availability
from support.cluster import Cluster
from support.metalog_cluster import VOTERS
from support.monitoring import wait_for_writer


def test_service_resumes(tmp_path: Path, start_cluster: Callable[..., Cluster]) -> None:
    delay_path, program = tmp_path / "delay", tmp_path / "slow-etcd"
    delay_path.write_text("0")
    program.write_text(f'#!/bin/sh\nsleep "$(cat {delay_path})"\nexec /usr/bin/etcd "$@"\n')
    program.chmod(0o755)
    cluster = start_cluster(settings=f'[meta]\netcd_program = "{program}"')
    follower = min(set(VOTERS) - {wait_for_writer(cluster)})
    delay_path.write_text("5")
    with AvailabilityProbe(cluster) as probe:
        cluster.stop(follower)
        cluster.start(follower, wait=False)
        verify_availability(probe, max_outage_s=30, duration_s=45)
