"""A damaged piece is repaired while another piece of its stripe is on an absent disk."""

import os
from collections import Counter
from collections.abc import Callable
from pathlib import Path

from support.archival import BLOCK_SIZE, run_job, upload_blocks
from support.cluster import Cluster
from support.disks import get_disk_paths, unplug_disk
from support.polling import poll_until
from support.storage import get_space, list_stripes, run_fsck, wait_until_settled


def test_piece_is_repaired_beside_absent_disk(
    tmp_path: Path, start_cluster: Callable[..., Cluster]
) -> None:
    nodes = [f"r{rack}n{index}" for rack in range(6) for index in range(3)]
    cluster = start_cluster(
        rack_count=6, nodes_per_rack=3, node_disks=get_disk_paths(tmp_path, nodes, 2)
    )
    upload_blocks(cluster, [BLOCK_SIZE] * 100)
    run_job(cluster)
    wait_until_settled(cluster)
    stripes = list_stripes(cluster)
    data_pieces = [piece for stripe in stripes for piece in stripe["pieces"][:10]]
    piece_counts = Counter((piece["node"], Path(piece["file"]).parents[2]) for piece in data_pieces)
    node, path = piece_counts.most_common(1)[0][0]
    unplug_disk(cluster, node, path)
    for stripe in stripes:
        if any(path in Path(piece["file"]).parents for piece in stripe["pieces"]):
            os.unlink(next(piece["file"] for piece in stripe["pieces"] if piece["node"] != node))

    assert not run_fsck(cluster)["ok"]
    assert poll_until(lambda: get_space(cluster)["damaged_copy_count"] == 0, 25)
