"""A piece is rebuilt from ten reachable ones while other holders cannot reach any node."""

from collections.abc import Callable

import pytest

from support.archival import run_job, upload_blocks
from support.monitoring import list_names
from support.namespace_cluster import NamespaceCluster
from support.polling import poll_until
from support.storage import list_stripes, wait_until_settled


@pytest.mark.parametrize("is_drain", [True, False], ids=["drain", "dead_holder"])
def test_piece_is_decoded_from_reachable_holders(
    start_namespace_cluster: Callable[..., NamespaceCluster], is_drain: bool
) -> None:
    cluster = start_namespace_cluster(
        rack_count=6,
        nodes_per_rack=3,
        pack_objects=False,
        settings='[maintenance]\nrepair_delay = "2s"',
    )
    upload_blocks(cluster, [20_000] * 10)
    run_job(cluster)
    wait_until_settled(cluster)

    def list_piece_nodes() -> list[str]:
        return [piece["node"] for piece in list_stripes(cluster)[0]["pieces"]]

    holders = list_piece_nodes()
    for node in holders[:1] if is_drain else holders[3:10:3]:
        cluster.partition_network([node], set(list_names(cluster, "node")) - {node})
    if is_drain:
        cluster.run("drain", holders[0], "--no-wait")
    else:
        cluster.stop(holders[0])
    assert poll_until(lambda: holders[0] not in list_piece_nodes(), 150)
