"""Service resumes after three voters restart while the disk of a fourth hangs."""

import contextlib
from collections.abc import Callable

import pytest

from support.archival import upload_blocks
from support.availability import is_serving
from support.cluster import Cluster
from support.metalog_cluster import VOTERS
from support.polling import poll_until
from support.voter_disks import HangingDisk


@pytest.mark.xfail(
    strict=True, reason="the hung voter answers probes, so the others wait for it without end"
)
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
