"""After a restore, `fsck` uses the pieces on nodes that the backup has as drained.

A rack is drained in the backup, and later returns to service and receives pieces. Two other nodes
are lost before the restore.
"""

import itertools
import time
from collections import Counter
from collections.abc import Callable

import pytest

from support.archival import run_job, upload_blocks
from support.backups import create_backup, restore_backup, wait_for_fsck_report
from support.cluster import Cluster
from support.monitoring import list_names, wait_for_node_state, wait_until_healthy
from support.processes import restart_processes
from support.readability import list_unreadable_keys
from support.storage import list_blocks, list_stripes, wait_until_settled

RACK = "r4"


def choose_lost_nodes(cluster: Cluster, old_block_ids: set[str]) -> tuple[str, ...]:
    """Returns two nodes outside RACK that hold the backup's blocks in stripes that rely on RACK."""
    pair_counts: Counter[tuple[str, ...]] = Counter()
    for stripe in list_stripes(cluster):
        other_pieces = [piece for piece in stripe["pieces"] if piece["rack"] != RACK]
        if len(other_pieces) <= 11:
            nodes = [piece["node"] for piece in other_pieces if piece["block"] in old_block_ids]
            pair_counts.update(itertools.combinations(sorted(nodes), 2))
    if not pair_counts:
        pytest.skip(f"no stripe with two blocks of the backup has three pieces in rack={RACK}")
    return pair_counts.most_common(1)[0][0]


def test_objects_survive_two_node_losses(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(rack_count=5, nodes_per_rack=4, settings='[meta]\nquarantine = "2s"')
    objects = upload_blocks(cluster, [70_000] * 100)
    old_block_ids = {block["id"] for block in list_blocks(cluster)}
    cluster.run("drain", RACK)
    backup = create_backup(cluster)
    cluster.run("drain", RACK, "--cancel")
    wait_for_node_state(cluster, "up", *list_names(cluster, "node"))
    restart_processes(cluster, "gateway0")  # Refreshes its view of the cluster.
    upload_blocks(cluster, [70_000] * 120, prefix="later-")
    run_job(cluster)
    wait_until_settled(cluster)
    lost_nodes = choose_lost_nodes(cluster, old_block_ids)
    cluster.stop(*lost_nodes)

    restore_backup(cluster, backup)
    wait_until_healthy(cluster, *set(list_names(cluster)) - set(lost_nodes))
    wait_for_node_state(cluster, "down", *lost_nodes)
    wait_for_fsck_report(cluster)
    for node in lost_nodes:
        cluster.run("drain", node, "--no-wait")
    wait_for_fsck_report(cluster, "--force-unfreeze")
    wait_for_fsck_report(cluster)
    time.sleep(5)  # Over `quarantine`.
    assert list_unreadable_keys(cluster, objects) == []
