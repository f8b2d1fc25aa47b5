"""`drain --disk` does not wait for the quarantine of files that no block lists.

The disk is absent until its copies are rebuilt, and returns with a restart of its node.
"""

from collections.abc import Callable
from pathlib import Path

from support.archival import upload_blocks
from support.cluster import Cluster, wait_until
from support.disks import get_disk_paths, unplug_disk, wait_for_disk_state
from support.polling import poll_until
from support.processes import run_with_timeout
from support.storage import get_space, run_fsck

NODE = "r0n0"


def test_drain_of_returned_disk_ends(tmp_path: Path, start_cluster: Callable[..., Cluster]) -> None:
    disks = get_disk_paths(tmp_path, [NODE], 2)
    path = disks[NODE][1]
    cluster = start_cluster(
        rack_count=4, node_disks=disks, settings='[maintenance]\nrepair_delay = "2s"'
    )
    upload_blocks(cluster, [100_000] * 80)
    unplugged_path = unplug_disk(cluster, NODE, path)
    wait_until(lambda: run_fsck(cluster, "--read-only")["ok"], "the disk's copies are rebuilt")
    poll_until(lambda: get_space(cluster)["tombstoned_copy_count"] == 0, 15)
    cluster.stop(NODE)
    unplugged_path.rename(path)
    cluster.start(NODE)
    wait_for_disk_state(cluster, NODE, path, "up")
    result = run_with_timeout(cluster, "drain", NODE, "--disk", path, timeout_s=25)
    assert result.returncode == 0
    cluster.run("disk", "remove", NODE, path)
