"""`stripeline cluster up` and `down`."""

from pathlib import Path

from support.cluster import Cluster


def test_down_reports_a_process_whose_lock_is_unreadable(cluster: Cluster) -> None:
    data_directory = Path(cluster.get_process("r0n0")["data_directory"])
    moved_directory = data_directory.rename(data_directory.with_name("moved"))
    data_directory.touch()
    result = cluster.run("cluster", "down", "--dir", cluster.directory, check=False)
    data_directory.unlink()
    moved_directory.rename(data_directory)

    assert result.returncode != 0
    assert "cannot tell whether r0n0 is running" in result.stderr
    cluster.stop("r0n1")  # Refreshes cluster.json.
    assert [process["name"] for process in cluster.list_processes() if process["pid"]] == ["r0n0"]
