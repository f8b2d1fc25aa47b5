"""A crash of the archiver leader at each step of archival."""

from support.cluster import Cluster
from support.stop_points import crash_at_each_step


def choose_targets(cluster: Cluster, leader: str) -> list[str]:
    return [leader]


def test_job_finishes_and_leaks_nothing(create_cluster, monkeypatch, tmp_path) -> None:
    crash_at_each_step(create_cluster, monkeypatch, tmp_path, choose_targets)
