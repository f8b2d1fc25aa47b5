"""A node is drained although it holds a spare replica of a block in an undecodable stripe."""

import os
from collections.abc import Callable

import pytest

from support.archival import BLOCK_SIZE, run_job, upload_blocks
from support.cluster import Cluster, wait_until
from support.readability import list_unreadable_keys
from support.storage import list_blocks, list_stripes, run_fsck, wait_until_settled


@pytest.mark.parametrize("is_node_down", [False, True])
def test_spare_moves(start_cluster: Callable[..., Cluster], is_node_down: bool) -> None:
    cluster = start_cluster(rack_count=8, nodes_per_rack=6)
    objects = upload_blocks(cluster, [BLOCK_SIZE] * 10)
    run_job(cluster)
    wait_until_settled(cluster)
    (stripe,) = list_stripes(cluster)
    lost_pieces = stripe["pieces"][:5]
    for piece in lost_pieces:
        os.unlink(piece["file"])
    run_fsck(cluster)

    def get_replicated_blocks() -> dict[str, set[str]]:
        """Returns the holders of each key that has three copies or more."""
        return {
            block["key"]: {copy["node"] for copy in block["copies"]}
            for block in list_blocks(cluster)
            if len(block["copies"]) >= 3
        }

    wait_until(lambda: len(get_replicated_blocks()) == 5, "spares of the surviving blocks")
    piece_nodes = {piece["node"] for piece in stripe["pieces"]}
    key, node = next(
        (key, node)
        for key, holders in get_replicated_blocks().items()
        for node in holders - piece_nodes
    )
    if is_node_down:
        cluster.stop(node)

    cluster.run("drain", node)
    blocks = get_replicated_blocks()
    assert len(blocks) == 5
    assert all(node not in holders for holders in blocks.values())
    cluster.stop(node, *list(blocks[key])[:2])
    assert list_unreadable_keys(cluster, {key: objects[key]}) == []
