"""The surviving data blocks of a stripe get three copies after five of its nodes are lost."""

from collections.abc import Callable

from support.archival import BLOCK_SIZE, run_job, upload_blocks
from support.cluster import Cluster
from support.monitoring import wait_for_node_state
from support.polling import poll_until
from support.readability import list_unreadable_keys
from support.storage import list_blocks, list_stripes, run_fsck, wait_until_settled


def test_surviving_blocks_are_replicated(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(
        rack_count=5, nodes_per_rack=4, settings='[maintenance]\nrepair_delay = "2s"'
    )
    objects = upload_blocks(cluster, [BLOCK_SIZE] * 10)
    run_job(cluster)
    wait_until_settled(cluster)
    (stripe,) = list_stripes(cluster)
    lost_nodes = [piece["node"] for piece in stripe["pieces"][:1] + stripe["pieces"][10:]]
    holders = {
        block["key"]: block["copies"][0]["node"]
        for block in list_blocks(cluster)
        if block["copies"][0]["node"] not in lost_nodes
    }
    assert len(holders) == 9

    def list_copy_counts() -> list[int]:
        blocks = list_blocks(cluster)
        return [len(block["copies"]) for block in blocks if block.get("key") in holders]

    cluster.stop(*lost_nodes)
    wait_for_node_state(cluster, "down", *lost_nodes)
    for node in lost_nodes:
        cluster.run("drain", node, "--no-wait", check=False)
    run_fsck(cluster)
    assert poll_until(lambda: min(list_copy_counts()) >= 3, 25), list_copy_counts()
    cluster.stop(min(holders.values()))
    assert list_unreadable_keys(cluster, {key: objects[key] for key in holders}) == []
