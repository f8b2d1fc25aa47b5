"""Service resumes after three voters restart while the disk of a fourth hangs."""

import contextlib
from collections.abc import Callable

from support.archival import BUCKET, upload_blocks
from support.availability import is_serving
from support.cluster import Cluster, wait_until
from support.metalog_cluster import VOTERS
from support.objects import verify_objects
from support.polling import poll_until
from support.voter_disks import HangingDisk


def test_four_voters_recover(
    create_cluster: Callable[..., Cluster],
    cleanup: contextlib.ExitStack,
) -> None:
    cluster = create_cluster(
        start=False,
        rack_count=3,
        nodes_per_rack=1,
        settings='[meta]\nrequire_all_voters = false\nabsent_voter_timeout = "2s"',
    )
    disk = HangingDisk(cluster, VOTERS[-1], cleanup)
    cluster.start()
    upload_blocks(cluster, [1000])
    disk.hang()
    cluster.stop(*VOTERS[:3])
    cluster.start(*VOTERS[:3], wait=False)
    assert poll_until(lambda: is_serving(cluster), 32)


def test_forced_recovery_ignores_hung_voter(
    create_cluster: Callable[..., Cluster],
    cleanup: contextlib.ExitStack,
) -> None:
    cluster = create_cluster(start=False, rack_count=3, nodes_per_rack=1)
    disk = HangingDisk(cluster, VOTERS[-1], cleanup)
    cluster.start()
    objects = upload_blocks(cluster, [1000])
    disk.hang()
    cluster.stop(*VOTERS[:3])
    cluster.start(*VOTERS[:3], wait=False)
    cause = f"the disk of {VOTERS[-1]} is stalled: no metadata recovery quorum: reachable_voters=4"
    wait_until(lambda: cause in cluster.run("metadata", "status", check=False).stderr, cause)
    cluster.run("metadata", "force-recover", "--accept-data-loss")
    cluster.run("metadata", "confirm")
    wait_until(lambda: is_serving(cluster), "a PUT and a GET succeed")
    verify_objects(cluster.create_s3_client(), BUCKET, objects)
