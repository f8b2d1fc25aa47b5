"""A PUT through an old gateway survives the upgrade of a node that holds its first blocks.

The case of version 0.2.0 runs only if STRIPELINE_PREVIOUS_BINARY names its `stripeline`.
"""

import os
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from support.archival import BUCKET
from support.cluster import Cluster, wait_until
from support.metalog_cluster import VOTERS
from support.monitoring import find_metric, wait_for_node_state
from support.objects import verify_objects
from support.old_release import start_old_release, upgrade_roles
from support.polling import poll_until
from support.processes import restart_processes
from support.raw_s3 import RawS3Client
from support.s3 import KIB
from support.streaming_put import StreamingPut

BLOCK_SIZE = 64 * KIB
BODY = os.urandom(32 * BLOCK_SIZE)
PREVIOUS_BINARY = os.environ.get("STRIPELINE_PREVIOUS_BINARY", "")
GROUP_COMMIT_RELEASE = pytest.param(
    "0.2.0",
    marks=[
        pytest.mark.skipif(not PREVIOUS_BINARY, reason="STRIPELINE_PREVIOUS_BINARY is not set"),
        pytest.mark.xfail(strict=True, reason="a retry would stall the gateway's other PUTs"),
    ],
)


@pytest.fixture
def cluster(
    request: pytest.FixtureRequest, old_binary: Path, create_cluster: Callable[..., Cluster]
) -> Cluster:
    """Returns a cluster of the version `request.param`, by default 0.1.0, with upgraded metas."""
    binary = Path(PREVIOUS_BINARY) if getattr(request, "param", "") == "0.2.0" else old_binary
    settings = f"[cluster]\nmax_block_size = {BLOCK_SIZE}"
    cluster = create_cluster(start=False, rack_count=3, nodes_per_rack=2, settings=settings)
    start_old_release(binary, cluster)
    RawS3Client(cluster).send_checked("PUT", f"/{BUCKET}/")
    upgrade_roles(cluster, "meta")
    return cluster


def start_put(cluster: Cluster) -> tuple[StreamingPut, str]:
    """Returns an unfinished PUT, and a node that has synced one of its blocks."""
    put = StreamingPut(RawS3Client(cluster), f"/{BUCKET}/key", BODY)
    put.send_bytes(len(BODY) // 2)

    def find_holder() -> str | None:
        for node in cluster.list_processes("node"):
            paths = (cluster.directory / node["name"] / "pieces").rglob("*")
            # After 2 s, the gateway has the node's report on the file.
            ages_s = [time.time() - path.stat().st_mtime for path in paths if path.is_file()]
            if sum(age_s > 2 for age_s in ages_s) >= 6:
                return str(node["name"])
        return None

    with put.send_in_background():
        holder = wait_until(find_holder, "a node with six pieces")
    return put, holder


def test_put_succeeds_after_node_upgrade(cluster: Cluster) -> None:
    put, node = start_put(cluster)
    with put.send_in_background():
        restart_processes(cluster, node)
    response = put.finish_request()
    assert response.status_code == 200, response.get_element("Message")
    verify_objects(cluster.create_s3_client(), BUCKET, {"key": BODY})


def stop_holder(cluster: Cluster) -> tuple[StreamingPut, str]:
    """As start_put, but the node is down."""
    put, node = start_put(cluster)
    with put.send_in_background():
        cluster.stop(node)
        wait_for_node_state(cluster, "down", node)
    return put, node


@pytest.mark.parametrize("cluster", ["0.1.0", GROUP_COMMIT_RELEASE], indirect=True)
def test_put_succeeds_during_node_upgrade(cluster: Cluster) -> None:
    put, node = stop_holder(cluster)
    with ThreadPoolExecutor() as pool:
        response = pool.submit(put.finish_request)
        assert not poll_until(response.done, 1), response.result().get_element("Message")
        cluster.start(node)
    assert response.result().status_code == 200, response.result().get_element("Message")
    verify_objects(cluster.create_s3_client(), BUCKET, {"key": BODY})


@pytest.mark.xfail(strict=True, reason="a gateway of 0.2.0 or earlier cannot rewrite a block")
def test_put_succeeds_while_node_stays_down(cluster: Cluster) -> None:
    put, _ = stop_holder(cluster)
    response = put.finish_request()
    assert response.status_code == 200, response.get_element("Message")


def test_put_after_early_node_upgrade(
    old_binary: Path, create_cluster: Callable[..., Cluster]
) -> None:
    settings = f"[cluster]\nmax_block_size = {BLOCK_SIZE}"
    cluster = create_cluster(start=False, rack_count=3, nodes_per_rack=2, settings=settings)
    start_old_release(old_binary, cluster)
    RawS3Client(cluster).send_checked("PUT", f"/{BUCKET}/")
    put, node = start_put(cluster)
    with put.send_in_background():
        restart_processes(cluster, node)
        upgrade_roles(cluster, "meta")
    assert put.finish_request().status_code == 200


def count_commit_requests(cluster: Cluster) -> float:
    series = 'meta_requests_total{method="CommitWriteRequest"}'
    return sum(find_metric(cluster, voter, series) or 0 for voter in VOTERS)


def test_repeated_commit_keeps_later_put(cluster: Cluster) -> None:
    put, node = stop_holder(cluster)
    client = RawS3Client(cluster)
    with ThreadPoolExecutor() as executor:
        first_put = executor.submit(put.finish_request)
        wait_until(lambda: count_commit_requests(cluster) > len(VOTERS), "a repeated commit")
        client.send_checked("PUT", f"/{BUCKET}/key", b"later")
        cluster.start(node)
        assert first_put.result().status_code == 503
    assert client.send_checked("GET", f"/{BUCKET}/key").body == b"later"
