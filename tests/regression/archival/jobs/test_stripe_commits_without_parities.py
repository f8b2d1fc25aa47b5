"""A stripe does not give up its spare replicas after its parities were lost to rolled-back disks.

One slow disk delays the commit. Meanwhile the disks of three finished parities become absent and
return with their contents from before the job, under running nodes.
"""

import contextlib
import os
from collections.abc import Callable
from pathlib import Path

import pytest

from stripeline_lab.emulated_disk import EmulatedDisk
from stripeline_lab.scenario import DiskModel
from support.archival import get_job_status, start_job, upload_blocks, wait_for_job
from support.cluster import Cluster, wait_until
from support.disks import (
    NO_SCRUB_SETTINGS,
    copy_running_disk,
    get_disk_paths,
    list_disk_files,
    wait_for_disk_state,
)
from support.monitoring import wait_for_leases, wait_for_node_state
from support.processes import restart_processes
from support.readability import list_unreadable_keys
from support.s3 import MIB
from support.storage import list_stripes

NODES = [f"r{rack}n{index}" for rack in range(7) for index in range(2)]
SLOW_NODE = "r0n0"
BLOCK_BYTES = 6 * MIB
MANIFEST_MAGIC = b"MANIFST1"


def has_parity(disk_path: Path) -> bool:
    for path in list_disk_files(disk_path, min_bytes=BLOCK_BYTES):
        with contextlib.suppress(FileNotFoundError), path.open("rb") as file:
            file.seek(-len(MANIFEST_MAGIC), os.SEEK_END)
            if file.read() == MANIFEST_MAGIC:
                return True
    return False


def test_committed_stripe_has_every_piece(
    tmp_path: Path, create_disk: Callable[..., EmulatedDisk], start_cluster: Callable[..., Cluster]
) -> None:
    slow_disk = create_disk("slow", DiskModel(access_s=0, bytes_per_s=1.5e6))
    slow_disk.set_delayed(False)
    disks = get_disk_paths(tmp_path, NODES) | {SLOW_NODE: [slow_disk.mount_point]}
    cluster = start_cluster(
        rack_count=7,
        nodes_per_rack=2,
        pack_objects=False,
        node_disks=disks,
        settings=NO_SCRUB_SETTINGS,
    )
    # Without a replica, SLOW_NODE gets a parity. The restart refreshes the gateway's view.
    cluster.run("drain", SLOW_NODE)
    restart_processes(cluster, "gateway0")
    objects = upload_blocks(cluster, [BLOCK_BYTES] * 10)
    cluster.run("drain", SLOW_NODE, "--cancel")
    wait_for_node_state(cluster, "up", *NODES)
    wait_for_leases(cluster)
    paths = {node: disks[node][0] for node in NODES if node != SLOW_NODE}
    for path in paths.values():
        copy_running_disk(path, path.with_suffix(".snapshot"), os.link)

    slow_disk.set_delayed(True)
    start_job(cluster)
    wait_until(lambda: sum(map(has_parity, paths.values())) >= 3, "three durable parities", 60)
    parity_nodes = [node for node, path in paths.items() if has_parity(path)][:3]
    for node in parity_nodes:
        paths[node].rename(paths[node].with_suffix(".unplugged"))
    for node in parity_nodes:
        wait_for_disk_state(cluster, node, paths[node], "absent")
    for node in parity_nodes:
        paths[node].with_suffix(".snapshot").rename(paths[node])
    for node in parity_nodes:
        wait_for_disk_state(cluster, node, paths[node], "up")
    if list_stripes(cluster) or get_job_status(cluster)["failed_attempts"]:
        pytest.skip("the first attempt ended before the disks had returned")

    wait_until(
        lambda: list_stripes(cluster) or get_job_status(cluster)["failed_attempts"],
        "the attempt's end",
    )
    slow_disk.set_delayed(False)
    wait_for_job(cluster)
    (stripe,) = list_stripes(cluster)
    assert [piece["node"] for piece in stripe["pieces"] if not Path(piece["file"]).exists()] == []
    cluster.stop(*[piece["node"] for piece in stripe["pieces"][:2]])
    assert list_unreadable_keys(cluster, objects) == []
