"""`max_deleted_age` also removes an append that failed and was repeated in another block."""

import os
import time
from collections.abc import Callable

import pytest

from support.archival import BLOCK_SIZE, BUCKET, run_job, upload_blocks
from support.cluster import Cluster, wait_until
from support.objects import verify_objects
from support.storage import list_blocks, list_piece_files, list_stripes
from support.topology_file import edit_topology

VIEW_AGE_S = 1  # Exceeds the age of the cluster view that meta may return.
AGE_SETTING = 'max_deleted_age = "1000h"'
SETTINGS = f'[maintenance]\ncompaction_interval = "1s"\n{AGE_SETTING}'


def count_holders(cluster: Cluster, contents: bytes) -> int | None:
    """Returns None if a file was deleted during the search."""
    try:
        return sum(contents in path.read_bytes() for path in list_piece_files(cluster))
    except FileNotFoundError:
        return None


@pytest.mark.parametrize("is_archived", [False, True], ids=["replicated", "archived"])
def test_deleted_bytes_leave_the_first_block(
    start_cluster: Callable[..., Cluster], is_archived: bool
) -> None:
    cluster = start_cluster(rack_count=5, nodes_per_rack=4, settings=SETTINGS)
    s3 = cluster.create_s3_client()
    objects = upload_blocks(cluster, [BLOCK_SIZE] * 9)
    old_block_ids = {block["id"] for block in list_blocks(cluster)}
    objects["kept"] = os.urandom(1000)
    s3.put_object(Bucket=BUCKET, Key="kept", Body=objects["kept"])
    (block,) = (entry for entry in list_blocks(cluster) if entry["id"] not in old_block_ids)
    secret = os.urandom(1000)
    # The append reaches two of the three replicas.
    stopped_node = block["copies"][0]["node"]
    # A gateway that sees the node as down or not yet reconciled does not try the block.
    cluster.pause("gateway0")
    cluster.stop(stopped_node)
    cluster.start(stopped_node)
    time.sleep(VIEW_AGE_S)
    cluster.resume("gateway0")
    s3.put_object(Bucket=BUCKET, Key="secret", Body=secret)
    wait_until(lambda: count_holders(cluster, secret) == 5, "both appends")
    s3.delete_object(Bucket=BUCKET, Key="secret")
    wait_until(lambda: count_holders(cluster, secret) == 2, "the deletion of the second block")
    if is_archived:
        run_job(cluster)
        assert len(list_stripes(cluster)) == 1

    archivers = [process["name"] for process in cluster.list_processes("archiver")]
    cluster.stop(*archivers)
    edit_topology(cluster, lambda text: text.replace(AGE_SETTING, 'max_deleted_age = "1s"'))
    cluster.start(*archivers)
    wait_until(lambda: count_holders(cluster, secret) == 0, "the compaction of the first block")
    verify_objects(s3, BUCKET, objects)
