"""A full cluster can still archive after repair has replaced what it could of a lost rack."""

import os
from collections.abc import Callable

from support.archival import BUCKET, start_job
from support.cluster import Cluster, wait_until
from support.job_progress import poll_job_status
from support.monitoring import wait_for_node_state
from support.polling import poll_until
from support.raw_s3 import RawS3Client
from support.s3 import KIB
from support.storage import list_piece_files


def fill_cluster(client: RawS3Client) -> int:
    """Uploads objects until five PUTs in a row are refused, and returns their number."""
    object_count = refusal_count = 0
    while refusal_count < 5:
        response = client.send_request("PUT", f"/{BUCKET}/{object_count}", os.urandom(64 * KIB))
        is_stored = response.status_code == 200
        object_count += is_stored
        refusal_count = 0 if is_stored else refusal_count + 1
    return object_count


def test_full_cluster_archives_after_repair(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(
        rack_count=6,
        nodes_per_rack=3,
        pack_objects=False,
        node_settings='capacity = "4MiB"',
        settings='[maintenance]\nrepair_delay = "2s"',
    )
    object_count = fill_cluster(RawS3Client(cluster))
    lost_nodes = ("r0n0", "r0n1", "r0n2")
    cluster.stop(*lost_nodes)
    wait_for_node_state(cluster, "down", *lost_nodes)

    def is_repair_idle() -> bool:
        file_count = len(list_piece_files(cluster))
        return not poll_until(lambda: len(list_piece_files(cluster)) != file_count, 8)

    wait_until(is_repair_idle, "repair writes no further copy")
    start_job(cluster)
    status = poll_job_status(
        cluster, lambda status: status["archived_blocks"] >= object_count // 2, 40
    )
    assert status["archived_blocks"] >= object_count // 2, status["stall_cause"]
