"""The states of the nodes' disks, and whether they hold what the metadata records."""

import contextlib
import os
import re
import shutil
import time
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path

from support.cluster import Cluster, wait_until
from support.storage import list_blocks

# A pass over a real disk takes weeks, so the scrub must not hide a loss in a test.
NO_SCRUB_SETTINGS = '[maintenance]\nscrub_interval = "1000h"\n'


def get_disk_paths(
    directory: Path, nodes: Iterable[str], disk_count: int = 1
) -> dict[str, list[Path]]:
    """Returns a value for `node_disks` of create_topology."""
    return {
        node: [directory / f"{node}-disk{index}" for index in range(disk_count)] for node in nodes
    }


def get_disk_state(cluster: Cluster, node: str, path: Path) -> str | None:
    disks = cluster.run_json("disk", "list", node)["disks"]
    return next((disk["state"] for disk in reversed(disks) if disk["path"] == str(path)), None)


def wait_for_disk_state(cluster: Cluster, node: str, path: Path, state: str) -> None:
    wait_until(lambda: get_disk_state(cluster, node, path) == state, f"{path} has state={state}")


def unplug_disk(cluster: Cluster, node: str, path: Path) -> Path:
    """Renames the disk's directory, waits until the disk is absent, and returns the new path."""
    new_path = path.rename(path.with_suffix(".unplugged"))
    wait_for_disk_state(cluster, node, path, "absent")
    return new_path


@contextlib.contextmanager
def wait_for_reconcile(cluster: Cluster, *nodes: str) -> Iterator[None]:
    """Waits on exit until each of `nodes` has compared its files with the metadata since entry."""

    def count_passes(node: str) -> int:
        return cluster.read_log(node).count("reconciled: ")

    pass_counts = {node: count_passes(node) for node in nodes}
    yield
    for node in nodes:
        wait_until(lambda: count_passes(node) > pass_counts[node], f"a reconcile of {node}")


def restart_and_reconcile(cluster: Cluster, *nodes: str) -> list[dict[str, int]]:
    """Returns the counts that each node has logged for its latest reconcile."""
    cluster.stop(*nodes)
    with wait_for_reconcile(cluster, *nodes):
        cluster.start(*nodes)
    lines = [cluster.read_log(node).rsplit("reconciled: ", 1)[1].split("\n")[0] for node in nodes]
    return [
        {name: int(count) for name, count in re.findall(r"(\w+)=(\d+)", line)} for line in lines
    ]


def list_disk_files(*paths: Path, min_bytes: int = 0) -> list[Path]:
    """Returns the piece files of the disks at `paths`."""
    files = sorted(file for path in paths for file in path.glob("pieces/*/*"))
    return [file for file in files if has_min_size(file, min_bytes)]


def has_min_size(file: str | Path, min_bytes: int) -> bool:
    try:
        return os.path.getsize(file) >= min_bytes
    except FileNotFoundError:
        return False


def copy_running_disk(
    path: Path, destination: Path, copy_file: Callable[[str, str], object] = shutil.copy2
) -> Path:
    """Omits the files that the disk's node renames or deletes during the copy."""

    def copy_existing_file(source: str, target: str) -> None:
        with contextlib.suppress(FileNotFoundError):
            copy_file(source, target)

    return shutil.copytree(path, destination, copy_function=copy_existing_file)


def list_missing_files(cluster: Cluster, min_bytes: int = 0) -> list[str]:
    """Returns the files of live copies that are absent or shorter than `min_bytes`."""
    copies = [copy for block in list_blocks(cluster) for copy in block["copies"]]
    files = [copy["file"] for copy in copies if copy["state"] == "live"]
    return [file for file in files if not has_min_size(file, min_bytes)]


def count_degraded_blocks(cluster: Cluster, min_bytes: int = 0) -> int:
    """Counts the blocks with fewer than three files of `min_bytes`; none may be archived."""
    return sum(
        sum(has_min_size(copy["file"] or "", min_bytes) for copy in block["copies"]) < 3
        for block in list_blocks(cluster)
    )


def wait_until_idle(path: Path) -> None:
    """Waits until no piece file of the disk at `path` has been modified for two seconds."""

    def is_idle() -> bool:
        try:
            return all(time.time() - file.stat().st_mtime > 2 for file in list_disk_files(path))
        except FileNotFoundError:
            return False

    wait_until(is_idle, f"the end of the writes to {path}")


def list_holders(cluster: Cluster) -> list[set[str]]:
    """Returns the nodes of each block's copies."""
    return [{copy["node"] for copy in block["copies"]} for block in list_blocks(cluster)]


def are_disks_up(cluster: Cluster) -> bool:
    return all(disk["state"] == "up" for disk in cluster.run_json("disk", "list")["disks"])
