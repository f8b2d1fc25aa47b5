"""Nodes and gateways that restart with the new version before the metas do not stop the service."""

from collections.abc import Callable
from pathlib import Path

from support.archival import BUCKET, upload_blocks
from support.cluster import Cluster, wait_until
from support.monitoring import fetch_monitoring_page, list_names, wait_until_healthy
from support.objects import verify_objects
from support.old_release import start_old_release, upgrade_roles
from support.processes import restart_processes
from support.storage import get_space, run_fsck


def test_upgraded_nodes_serve_under_old_writer(
    old_binary: Path, create_cluster: Callable[..., Cluster]
) -> None:
    cluster = create_cluster(start=False, rack_count=3, nodes_per_rack=1)
    start_old_release(old_binary, cluster)
    objects = upload_blocks(cluster, [9000] * 10)
    upgrade_roles(cluster, "node")
    objects |= upload_blocks(cluster, [9000] * 10, prefix="old-writer-")
    verify_objects(cluster.create_s3_client(), BUCKET, objects)

    upgrade_roles(cluster, "meta", "gateway", "archiver")
    objects |= upload_blocks(cluster, [9000] * 10, prefix="new-writer-")
    verify_objects(cluster.create_s3_client(), BUCKET, objects)
    assert run_fsck(cluster)["problem_counts"] == {}


def test_upgraded_gateway_reads_old_nodes_and_writes_upgraded_ones(
    old_binary: Path, create_cluster: Callable[..., Cluster]
) -> None:
    cluster = create_cluster(start=False, rack_count=3, nodes_per_rack=3)
    start_old_release(old_binary, cluster)
    objects = upload_blocks(cluster, [9001] * 10)
    upgrade_roles(cluster, "meta")
    cluster.stop("gateway0")
    cluster.start("gateway0", wait=False)
    wait_until(
        lambda: b"more nodes" in fetch_monitoring_page(cluster, "gateway0", "/health").body,
        "a gateway that reports why it cannot write",
    )
    verify_objects(cluster.create_s3_client(), BUCKET, objects)

    restart_processes(cluster, *list_names(cluster, "node")[::3])
    wait_until_healthy(cluster, "gateway0")
    objects |= upload_blocks(cluster, [9001] * 30, prefix="later-")
    verify_objects(cluster.create_s3_client(), BUCKET, objects)
    assert get_space(cluster)["damaged_copy_count"] == 0
