"""`drain --disk` says why it cannot finish, wherever the disk's copies are in its node's index."""

from collections.abc import Callable
from pathlib import Path

from support.archival import upload_blocks
from support.cluster import Cluster
from support.disks import get_disk_paths, list_disk_files, wait_for_disk_state
from support.monitoring import list_names
from support.processes import run_with_timeout

NODE = "r0n0"
PAGE_COPY_COUNT = 1000


def test_drain_reports_blocked_copy_on_later_page(
    tmp_path: Path, start_cluster: Callable[..., Cluster]
) -> None:
    path, added_path = get_disk_paths(tmp_path, [NODE], 2)[NODE]
    cluster = start_cluster(pack_objects=False, node_disks={NODE: [path]})
    upload_blocks(cluster, [100] * (PAGE_COPY_COUNT + 1))
    added_path.mkdir()
    cluster.run("disk", "add", NODE, added_path)
    wait_for_disk_state(cluster, NODE, added_path, "up")

    # The added disk gets only the last copy of the index, and no disk is left to take that copy.
    # An archiver would move further copies to it until the node has learned of the drain.
    cluster.stop(NODE, *list_names(cluster, "archiver"))
    last_file = list_disk_files(path)[-1]
    moved_file = added_path / last_file.relative_to(path)
    moved_file.parent.mkdir()
    last_file.rename(moved_file)
    cluster.start(NODE)
    result = run_with_timeout(cluster, "drain", NODE, "--disk", added_path, path, timeout_s=20)
    assert "the drain cannot progress" in result.stderr
