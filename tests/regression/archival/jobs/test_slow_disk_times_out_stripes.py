"""Stripes that queue at a slow disk for longer than a task's timeout are not aborted."""

from collections.abc import Callable

from conftest import ClusterFactory
from stripeline_lab.emulated_disk import EmulatedDisk
from stripeline_lab.scenario import DiskModel
from support.archival import BLOCK_SIZE, run_job, upload_blocks
from support.disks import NO_SCRUB_SETTINGS

BLOCK_COUNT = 100


def test_ten_stripes_share_a_disk_with_300_ms_accesses(
    create_disk: Callable[..., EmulatedDisk], create_cluster: ClusterFactory
) -> None:
    disk = create_disk("slow", DiskModel(access_s=0.3, bytes_per_s=100e6))
    disk.set_delayed(False)
    cluster = create_cluster(
        rack_count=7,
        nodes_per_rack=2,
        pack_objects=False,
        settings=NO_SCRUB_SETTINGS,
        node_disks={"r3n1": [disk.mount_point]},
    )
    upload_blocks(cluster, [BLOCK_SIZE] * BLOCK_COUNT)
    disk.set_delayed(True)
    try:
        status = run_job(cluster)
    finally:
        disk.set_delayed(False)

    assert (status["archived_blocks"], status["failed_attempts"]) == (BLOCK_COUNT, 0)
