"""After the loss of all voters' machines, a gateway does not answer from a new, empty cluster."""

import contextlib
import shutil
from collections.abc import Callable

import pytest

from support.archival import BUCKET
from support.backups import create_backup, restore_backup
from support.cluster import Cluster, wait_until
from support.metalog_cluster import VOTERS
from support.polling import poll_until
from support.raw_s3 import NO_RESPONSE, RawS3Client

OBSERVATION_S = 8
PATH = f"/{BUCKET}/photo"


def get_final_status_code(client: RawS3Client) -> int | None:
    """Returns None while S3 is unavailable."""
    with contextlib.suppress(ConnectionError, TimeoutError):
        status_code = client.send_request("GET", PATH, timeout_s=2).status_code
        return None if status_code in (NO_RESPONSE, 503) else status_code
    return None


@pytest.mark.parametrize("restarts_gateway", [False, True])
def test_gateway_is_unavailable_until_the_restore(
    start_cluster: Callable[..., Cluster], restarts_gateway: bool
) -> None:
    cluster = start_cluster(rack_count=3, nodes_per_rack=2)
    client = RawS3Client(cluster)
    client.send_checked("PUT", PATH, b"acknowledged")
    backup = create_backup(cluster)
    cluster.stop(*VOTERS, "r0n0", *(["gateway0"] if restarts_gateway else []))
    for name in (*VOTERS, "joined", "r0n0"):
        shutil.rmtree(cluster.directory / name)
    cluster.start(*VOTERS, "r0n0")  # The empty node joins the empty cluster.
    cluster.start("gateway0", wait=False)
    assert not poll_until(lambda: get_final_status_code(client), OBSERVATION_S)

    cluster.stop()
    for name in ("joined", "r0n0"):
        shutil.rmtree(cluster.directory / name)
    restore_backup(cluster, backup)
    cluster.run("disk", "replace", "r0n0")
    cluster.start()
    assert wait_until(lambda: get_final_status_code(client), "an answer") == 200
