"""A node finds both disks after a restart that swapped a configured path and an added one."""

from collections.abc import Callable
from pathlib import Path

from support.archival import upload_blocks
from support.cluster import Cluster
from support.disks import are_disks_up, get_disk_paths, unplug_disk, wait_for_disk_state
from support.polling import poll_until
from support.readability import list_unreadable_keys

NODES = ("r0n0", "r1n0", "r2n0")


def test_swapped_disks_are_found(tmp_path: Path, start_cluster: Callable[..., Cluster]) -> None:
    disks = get_disk_paths(tmp_path, NODES, 2)
    cluster = start_cluster(node_disks={node: disks[node][:1] for node in NODES})
    for node, (_, added_path) in disks.items():
        added_path.mkdir()
        cluster.run("disk", "add", node, added_path)
        wait_for_disk_state(cluster, node, added_path, "up")
    objects = upload_blocks(cluster, [100_000] * 100)

    cluster.stop(*NODES)
    for configured_path, added_path in disks.values():
        temporary_path = configured_path.rename(tmp_path / "temporary")
        added_path.rename(configured_path)
        temporary_path.rename(added_path)
    cluster.start()
    assert poll_until(lambda: are_disks_up(cluster), 20)
    assert list_unreadable_keys(cluster, objects) == []


def test_displaced_disk_is_found_when_mounted_later(
    tmp_path: Path, start_cluster: Callable[..., Cluster]
) -> None:
    node = NODES[0]
    configured_path, added_path = get_disk_paths(tmp_path, [node], 2)[node]
    cluster = start_cluster(node_disks={node: [configured_path]})
    added_path.mkdir()
    cluster.run("disk", "add", node, added_path)
    wait_for_disk_state(cluster, node, added_path, "up")

    unplugged_path = unplug_disk(cluster, node, configured_path)
    added_path.rename(configured_path)
    wait_for_disk_state(cluster, node, configured_path, "up")
    unplugged_path.rename(added_path)
    assert poll_until(lambda: are_disks_up(cluster), 20)
