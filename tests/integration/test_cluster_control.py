"""`stripeline cluster up` and `down`."""

from pathlib import Path

from support.cluster import Cluster


def test_down_reports_each_process_whose_lock_is_unreadable(cluster: Cluster) -> None:
    names = ["r0n0", "r0n1"]
    directories = [Path(cluster.get_process(name)["data_directory"]) for name in names]
    directories.append(cluster.directory / "node.locks")
    for directory in directories:
        directory.rename(directory.with_suffix(".moved"))
        directory.touch()
    result = cluster.run("cluster", "down", "--dir", cluster.directory, check=False)
    for directory in directories:
        directory.unlink()
        directory.with_suffix(".moved").rename(directory)

    assert result.returncode != 0
    for name in names:
        assert f"cannot tell whether {name} is running" in result.stderr
    cluster.stop("r1n0")  # Refreshes cluster.json.
    assert [process["name"] for process in cluster.list_processes() if process["pid"]] == names
