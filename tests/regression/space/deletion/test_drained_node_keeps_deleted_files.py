"""A node that was drained while it was down has its replaced files deleted when it returns."""

from collections.abc import Callable

from support.archival import BUCKET, upload_blocks
from support.cluster import Cluster
from support.polling import poll_until
from support.s3 import KIB, delete_objects
from support.storage import list_piece_files, wait_until_evacuated, wait_until_settled

NODE = "r0n0"
SETTINGS = '[maintenance]\nrepair_delay = "10s"\nmax_deleted_age = "1s"\ncompaction_interval = "1s"'


def test_disks_become_empty(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(nodes_per_rack=2, settings=SETTINGS)
    objects = upload_blocks(cluster, [100 * KIB] * 100)
    cluster.stop(NODE)
    cluster.run("drain", NODE)
    wait_until_evacuated(cluster, {NODE})
    wait_until_settled(cluster)
    cluster.start(NODE)
    cluster.run("drain", NODE, "--cancel")
    delete_objects(cluster.create_s3_client(), BUCKET, objects)
    assert poll_until(lambda: not list_piece_files(cluster), 20)


def test_node_that_was_only_paused_deletes_its_files(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(nodes_per_rack=2, settings=SETTINGS)
    upload_blocks(cluster, [100 * KIB] * 30)
    assert list_piece_files(cluster, NODE)
    cluster.pause(NODE)
    try:
        cluster.run("drain", NODE)
        wait_until_settled(cluster)
    finally:
        cluster.resume(NODE)
    assert poll_until(lambda: not list_piece_files(cluster, NODE), 20)
