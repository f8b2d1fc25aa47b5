"""Version 0.1.0 keeps working after the upgrade's step that sets `test_stand_in = true`."""

from collections.abc import Callable
from pathlib import Path

from support.archival import upload_blocks
from support.cluster import Cluster, wait_until
from support.monitoring import list_names
from support.old_release import run_old_binary, start_old_release
from support.polling import poll_until
from support.processes import is_running


def test_old_release_runs_with_new_configuration(
    tmp_path: Path, old_binary: Path, create_cluster: Callable[..., Cluster]
) -> None:
    cluster = create_cluster(start=False, rack_count=3, nodes_per_rack=1)
    start_old_release(old_binary, cluster)
    upload_blocks(cluster, [1000])
    cluster.initialize(rack_count=3, nodes_per_rack=1, settings="[cluster]\ntest_stand_in = true")
    run_old_binary(old_binary, cluster, "metadata", "backup", "--output", tmp_path / "backup")

    def list_past_leaders() -> list[str]:
        archivers = list_names(cluster, "archiver")
        return [name for name in archivers if "Leading" in cluster.read_log(name)]

    # A deposed leader executes itself again, and reads the configuration.
    leader = wait_until(list_past_leaders, "a leader")[0]
    cluster.pause(leader)
    wait_until(lambda: len(list_past_leaders()) == 2, "a takeover")
    cluster.resume(leader)
    assert not poll_until(lambda: not is_running(cluster, leader), 3)
