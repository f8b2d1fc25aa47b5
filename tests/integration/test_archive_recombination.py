"""Recombined stripes on a cluster in which one block in five exists only in slow racks."""

from collections.abc import Callable
from pathlib import Path

import pytest

from support import archival
from support.cluster import Cluster, wait_until
from support.objects import verify_objects
from support.storage import run_fsck

# In 300 runs of the model at this cap, 800 blocks gave at least six recombined stripes, and 400 as
# few as two.
BLOCK_COUNT = 900
CAP_BYTES_PER_S = 4e6
# With fewer fast racks, the slow racks must receive most parities. Their incoming uplinks then set
# the time, and the planner rightly does not recombine.
FAST_RACKS = ("r0", "r1", "r2", "r3")
SLOW_RACKS = ("r4", "r5", "r6", "r7")


def create_two_rack_cluster(create_cluster: Callable[..., Cluster]) -> Cluster:
    return create_cluster(
        rack_count=len(FAST_RACKS + SLOW_RACKS),
        pack_objects=False,
        uplink_overrides=dict.fromkeys(SLOW_RACKS, "500Mbit/s"),
        **archival.create_slow_topology(
            CAP_BYTES_PER_S, '[cluster]\nplacement = "two-rack"\nlink_aware = false'
        ),
    )


def list_nodes(cluster: Cluster, *racks: str) -> list[str]:
    return [node["name"] for node in cluster.list_processes("node") if node["rack"] in racks]


def has_recombined_stripe(cluster: Cluster) -> bool:
    return any(shape["recombined"] for shape in archival.get_job_status(cluster)["plan_shapes"])


def verify_job(cluster: Cluster, objects: dict[str, bytes]) -> None:
    status = archival.wait_for_job(cluster)
    assert status["archived_blocks"] == BLOCK_COUNT
    archival.verify_archived_cluster(cluster, objects)
    assert run_fsck(cluster)["ok"]


def test_recombined_parities_decode_the_blocks_of_a_lost_rack(
    create_cluster: Callable[..., Cluster],
) -> None:
    cluster = create_two_rack_cluster(create_cluster)
    objects = archival.upload_blocks(
        cluster, [archival.BLOCK_SIZE - 7 * index for index in range(BLOCK_COUNT)]
    )
    archival.start_job(cluster)
    verify_job(cluster, objects)
    assert has_recombined_stripe(cluster)

    cluster.stop(*list_nodes(cluster, SLOW_RACKS[0]))
    verify_objects(cluster.create_s3_client(), archival.BUCKET, objects)


@pytest.mark.parametrize("racks", [FAST_RACKS, SLOW_RACKS[:1]], ids=["relays", "slow-rack"])
def test_job_finishes_after_a_crash_during_the_transfers(
    create_cluster: Callable[..., Cluster],
    monkeypatch: pytest.MonkeyPatch,
    tmp_path: Path,
    racks: tuple[str, ...],
) -> None:
    monkeypatch.setenv("STRIPELINE_STOP_POINT_DIRECTORY", str(tmp_path))
    cluster = create_two_rack_cluster(create_cluster)
    objects = archival.upload_blocks(cluster, [archival.BLOCK_SIZE] * BLOCK_COUNT)
    leader = archival.start_job(cluster)["leader"]
    # Recombination needs the racks that crash, so after a long outage no stripe may have used it.
    # The crash comes once the slow uplinks are known to carry such stripes.
    wait_until(lambda: has_recombined_stripe(cluster), "the first recombined stripe")
    stop_point = tmp_path / "flow-ended"
    stop_point.touch()
    wait_until(lambda: not stop_point.exists(), "the next flow to end")

    cluster.stop(*list_nodes(cluster, *racks))
    cluster.resume(leader)
    cluster.start()
    cluster.run("archive", "set-share", archival.get_share(4 * CAP_BYTES_PER_S))

    verify_job(cluster, objects)
    assert archival.get_job_status(cluster)["failed_attempts"] > 0
