"""Repair does not discard transfers that progress on the slow disk of their only destination."""

import os
from collections.abc import Callable

import pytest

from stripeline_lab.emulated_disk import EmulatedDisk
from stripeline_lab.scenario import DiskModel
from support.archival import upload_blocks
from support.cluster import Cluster
from support.disks import NO_SCRUB_SETTINGS
from support.polling import poll_until
from support.storage import get_space, list_blocks, run_fsck


@pytest.mark.xfail(strict=True, reason="the timeout of a transfer ignores its progress")
def test_transfers_to_a_slow_disk_do_not_time_out(
    create_disk: Callable[..., EmulatedDisk], start_cluster: Callable[..., Cluster]
) -> None:
    disk = create_disk("r0n0", DiskModel(access_s=0.008, bytes_per_s=150e6))
    disk.set_delayed(False)
    cluster = start_cluster(
        rack_count=3,
        nodes_per_rack=1,
        pack_objects=False,
        settings=NO_SCRUB_SETTINGS,
        node_disks={"r0n0": [disk.mount_point / "data"]},
    )
    upload_blocks(cluster, [8_000_000] * 8)
    for block in list_blocks(cluster):
        os.unlink(next(copy["file"] for copy in block["copies"] if copy["node"] == "r0n0"))
    disk.set_speed_factor(0.02)
    disk.set_delayed(True)

    def has_timeout() -> bool:
        logs = map(cluster.read_log, ("archiver0", "archiver1"))
        return any("did not finish in time" in log for log in logs)

    try:
        assert "missing_copy" in run_fsck(cluster, "--quick")["problem_counts"]
        assert poll_until(
            lambda: has_timeout() or not get_space(cluster)["damaged_copy_count"], 300
        )
        assert not has_timeout()
    finally:
        disk.set_delayed(False)
