"""A job is planned around a node that keeps its lease but cannot connect to other nodes."""

from collections.abc import Callable

from support.archival import BLOCK_SIZE, ENDED_STATES, get_job_status, start_job, upload_blocks
from support.monitoring import list_names
from support.namespace_cluster import NamespaceCluster
from support.polling import poll_until

NODE = "r0n0"
BLOCK_COUNT = 400
TIMEOUT_S = 180


def test_job_archives_every_block_with_one_spare_node(
    start_namespace_cluster: Callable[..., NamespaceCluster],
) -> None:
    cluster = start_namespace_cluster(rack_count=5, nodes_per_rack=3, pack_objects=False)
    upload_blocks(cluster, [BLOCK_SIZE] * BLOCK_COUNT)
    peers = [name for name in list_names(cluster, "node") if name != NODE]
    cluster.drop_packets([NODE], peers, "tcp flags syn / syn,ack")

    start_job(cluster)
    poll_until(lambda: get_job_status(cluster)["state"] in ENDED_STATES, TIMEOUT_S)

    assert get_job_status(cluster)["archived_blocks"] == BLOCK_COUNT
    # A second pass can archive the blocks of a stripe that has reached its failure limit.
    for name in list_names(cluster, "archiver"):
        assert "reason=failed" not in cluster.read_log(name)
