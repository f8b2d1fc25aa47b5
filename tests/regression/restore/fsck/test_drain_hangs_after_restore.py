"""A `drain` that only awaits deletes or writes says so, and fails if deletes are frozen."""

import json
import os
from collections.abc import Callable

import pytest

from support.archival import BUCKET, upload_blocks
from support.backups import create_backup, restore_backup, wait_until_unfrozen
from support.cluster import Cluster, wait_until
from support.processes import run_with_timeout
from support.raw_s3 import RawS3Client
from support.s3 import MIB
from support.streaming_put import StreamingPut

NODE = "r0n0"


@pytest.mark.parametrize("options", [[], ["--disk", "0"]], ids=["node", "disk"])
def test_drain_names_the_freeze(start_cluster: Callable[..., Cluster], options: list[str]) -> None:
    cluster = start_cluster(rack_count=3, nodes_per_rack=2, pack_objects=False)
    upload_blocks(cluster, [20_000] * 30)
    restore_backup(cluster, create_backup(cluster))

    def is_freeze_reported() -> bool:
        # The command may first fail because too few nodes have registered again.
        result = run_with_timeout(cluster, "drain", NODE, *options, timeout_s=25)
        assert result.returncode != 0
        return "deletes are frozen; run `stripeline fsck`" in result.stderr

    wait_until(is_freeze_reported, "drain names the freeze")
    wait_until_unfrozen(cluster)


def test_drain_names_open_writes(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(
        rack_count=3, nodes_per_rack=1, settings="[cluster]\nmax_block_size = 65536"
    )
    put = StreamingPut(RawS3Client(cluster), f"/{BUCKET}/key", os.urandom(2 * MIB))
    put.send_bytes(MIB)

    def get_copy_count() -> int:
        disk = json.loads(cluster.run("disk", "list", NODE, "--json").stdout)["disks"][0]
        return int(disk.get("copy_count", 0))

    wait_until(get_copy_count, "a heartbeat that reports a copy", timeout_s=60)
    result = run_with_timeout(cluster, "drain", NODE, timeout_s=15)
    assert "copies of open writes" in result.stderr
