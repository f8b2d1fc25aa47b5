"""A crash of the whole cluster at each step of archival."""

from support.cluster import Cluster
from support.stop_points import crash_at_each_step


def choose_targets(cluster: Cluster, leader: str) -> list[str]:
    return [process["name"] for process in cluster.list_processes()]


def test_job_finishes_and_leaks_nothing(create_cluster, monkeypatch, tmp_path) -> None:
    crash_at_each_step(create_cluster, monkeypatch, tmp_path, choose_targets)
