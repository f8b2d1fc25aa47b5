"""The scrub finds corruption on a node's other disks while one of its disks is absent."""

from collections.abc import Callable
from pathlib import Path

from support.archival import upload_blocks
from support.cluster import Cluster
from support.disks import get_disk_paths, list_disk_files, unplug_disk
from support.polling import poll_until
from support.storage import flip_byte, list_blocks

NODE = "r0n0"


def test_scrub_finds_corruption_beside_absent_disk(
    tmp_path: Path, start_cluster: Callable[..., Cluster]
) -> None:
    disks = get_disk_paths(tmp_path, [NODE], 4)
    cluster = start_cluster(
        rack_count=4,
        pack_objects=False,
        node_disks=disks,
        settings='[maintenance]\nscrub_interval = "2s"',
    )
    upload_blocks(cluster, [10_000] * 400)
    unplug_disk(cluster, NODE, disks[NODE][0])
    corrupt_files = set(map(str, list_disk_files(disks[NODE][1])[::2][:20]))
    assert corrupt_files
    for file in corrupt_files:
        flip_byte(file, 5000)

    def count_undetected_copies() -> int:
        copies = [copy for block in list_blocks(cluster) for copy in block["copies"]]
        return sum(copy["state"] == "live" and copy["file"] in corrupt_files for copy in copies)

    assert poll_until(lambda: count_undetected_copies() == 0, 20), count_undetected_copies()
