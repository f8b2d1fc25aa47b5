"""A node's certificate does not freeze deletes with a history mark that it was never given."""

import os
from collections.abc import Callable

import pytest

from support.backups import wait_until_unfrozen
from support.cluster import Cluster
from support.protobuf_wire import decode_message
from support.raw_rpc import call_meta, get_node_record

CALLER = "r0n0"
BRANCH_FIELD, INDEX_FIELD, SIGNATURE_FIELD = 2, 3, 8  # Of HistoryMark.


def test_invented_mark_does_not_freeze_deletes(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(rack_count=3)
    record = get_node_record(cluster, CALLER)
    heartbeat = {1: record.get(1, 0), 2: record[4]}
    mark = decode_message(call_meta(cluster, CALLER, "NodeHeartbeatRequest", heartbeat)[1][10])
    for invented in (
        mark | {INDEX_FIELD: 1 << 40},
        mark | {BRANCH_FIELD: os.urandom(16)},
        mark | {BRANCH_FIELD: os.urandom(16), SIGNATURE_FIELD: b""},
    ):
        assert call_meta(cluster, CALLER, "NodeHeartbeatRequest", heartbeat, invented)[0] == 0
        assert not cluster.run_json("status")["deletes_frozen"]


def send_mark_of_unregistered_node(cluster: Cluster) -> None:
    """Sends an invalid registration with the certificate of a node that has never started."""
    cluster.initialize(rack_count=4, nodes_per_rack=1)
    mark = {BRANCH_FIELD: os.urandom(16), INDEX_FIELD: 1 << 40}
    assert call_meta(cluster, "r3n0", "RegisterNodeRequest", {1: {1: "r3n0"}}, mark)[0] != 0
    cluster.initialize(rack_count=3, nodes_per_rack=1)


@pytest.mark.xfail(strict=True, reason="it looks like a node that a rollback has forgotten")
def test_unregistered_node_does_not_freeze_deletes(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(rack_count=3, nodes_per_rack=1)
    send_mark_of_unregistered_node(cluster)
    status = cluster.run_json("status")
    assert (status["deletes_frozen"], status["policy_suspended"]) == (False, False)


def test_unregistered_node_does_not_freeze_deletes_again(
    start_cluster: Callable[..., Cluster]
) -> None:
    cluster = start_cluster(rack_count=3, nodes_per_rack=1)
    send_mark_of_unregistered_node(cluster)
    wait_until_unfrozen(cluster)
    send_mark_of_unregistered_node(cluster)
    assert not cluster.run_json("status")["deletes_frozen"]
