"""Crashes roles while the archiver leader is frozen at one step of the commit protocol.

Each role has a test file of its own, because pytest runs files, not tests, in parallel.
"""

from collections.abc import Callable
from pathlib import Path

import pytest

from support import archival
from support.cluster import Cluster, wait_until
from support.objects import verify_objects
from support.storage import get_space, wait_until_settled

# From the first fold to the last delete, in order. See src/archiver/stop_point.h.
STEPS = ["attempt-opened", "flow-ended", "pieces-verified", "commit-answered", "copies-deleted"]


def crash_at_each_step(
    create_cluster: Callable[..., Cluster],
    monkeypatch: pytest.MonkeyPatch,
    directory: Path,
    choose_targets: Callable[[Cluster, str], list[str]],
) -> None:
    """Runs one job per step, killing and restarting `choose_targets(cluster, leader)` there."""
    monkeypatch.setenv("STRIPELINE_STOP_POINT_DIRECTORY", str(directory))
    cluster = create_cluster(**archival.create_slow_topology(2e6))
    objects: dict[str, bytes] = {}
    for step in STEPS:
        objects |= archival.upload_mixed_blocks(
            cluster, 30, prefix=step, min_dedicated_size=archival.BLOCK_SIZE
        )
        # No earlier delete may reach the stop point. The gateway's unused writes leave copies to
        # delete, as does an upload that began in a block that the last job sealed.
        wait_until(lambda: not get_space(cluster)["pending_copy_count"], "no open write")
        wait_until_settled(cluster)
        (directory / step).touch()
        leader = archival.start_job(cluster)["leader"]
        wait_until(lambda: not (directory / step).exists(), f"the stop point {step}")

        targets = choose_targets(cluster, leader)
        cluster.stop(*targets)
        if leader not in targets:
            cluster.resume(leader)
        cluster.start()

        status = archival.wait_for_job(cluster)
        assert (status["selected_blocks"], status["archived_blocks"]) == (30, 30), (step, status)
        verify_objects(cluster.create_s3_client(), archival.BUCKET, objects)
        # A late delete of an aborted attempt's parity would reach the next step's stop point.
        wait_until_settled(cluster)
    archival.verify_archived_cluster(cluster, objects, archived_block_count=30 * len(STEPS))
