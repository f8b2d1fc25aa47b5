"""Checks recorded client histories and the disks while every role fails under load.

AUDIT_SEED and AUDIT_ROUND_COUNT select another or a longer fault schedule.
"""

import io
import math
import os
import time
from collections import Counter
from pathlib import Path
from typing import Any
from unittest.mock import Mock

import pytest
from botocore.response import StreamingBody

from support.archival import get_share, run_job
from support.audit.client import BLOCK_SIZE, BUCKET, KEYS, Client, History, create_gateway_client
from support.audit.disks import check_protection, check_stripe, list_leaked_files
from support.audit.faults import FaultInjector
from support.audit.history import ABSENT, Operation, find_unexplained_operations
from support.audit.load import repeat_in_background, send_for_each_key
from support.cluster import Cluster, wait_until
from support.storage import flip_byte, list_blocks, list_stripes

SEED = int(os.environ.get("AUDIT_SEED", 1))
ROUND_COUNT = int(os.environ.get("AUDIT_ROUND_COUNT", 3))
CLIENT_COUNT = 6
PLACEMENTS = ("two-rack", "three-rack", "any-node")
SECOND_GATEWAY_PORT = 6996
# Background work runs every few seconds, and the low share keeps stripes in flight.
SETTINGS = f"""
[cluster]
placement = "{PLACEMENTS[SEED % len(PLACEMENTS)]}"
max_block_size = {BLOCK_SIZE}
[archive]
link_share = {get_share(600e3)}
[meta]
quarantine = "2s"
[node]
reconcile_interval = "3s"
[maintenance]
repair_delay = "2s"
scrub_interval = "20s"
compaction_threshold = 0.3
compaction_interval = "1s"
"""


def start_loaded_cluster(create_cluster, history: History) -> tuple[Cluster, list[Any]]:
    """Returns a cluster with every key written and archived, and a client for each gateway."""
    cluster = create_cluster(start=False)
    gateway = f'[[gateways]]\nname = "gateway1"\nhost = "{cluster.host}"\n'
    settings = f"{SETTINGS}{gateway}port = {SECOND_GATEWAY_PORT}"
    cluster.initialize(rack_count=5, nodes_per_rack=5, settings=settings)
    cluster.start()
    gateways = [
        create_gateway_client(cluster.get_summary(), f"http://{cluster.host}:{process['port']}")
        for process in cluster.list_processes("gateway")
    ]
    gateways[0].create_bucket(Bucket=BUCKET)
    client = Client(gateways, history, f"{SEED}/load")
    send_for_each_key(client, client.put_object)
    run_job(cluster)
    return cluster, gateways


def run_fault_rounds(cluster: Cluster, injector: FaultInjector, clients: list[Client]) -> set[str]:
    """Returns the IDs of the stripes seen between rounds."""

    def archive_all_blocks() -> None:
        cluster.run("archive", "run", "--older-than", "2s", check=False)

    stripe_ids = set()
    with repeat_in_background([archive_all_blocks, *(c.send_random_request for c in clients)]):
        for _ in range(ROUND_COUNT):
            injector.run_round()
            with injector.pause_processes(injector.names["node"]):
                assert check_protection(cluster) == [], injector.log
            stripe_ids |= {stripe["id"] for stripe in list_stripes(cluster)}
    return stripe_ids


def print_summary(history: History, injector: FaultInjector, stripe_count: int) -> None:
    operations = [operation for entries in history.operations.values() for operation in entries]
    unknown_count = sum(operation.end_s == math.inf for operation in operations)
    print(*injector.log, dict(Counter(operation.name for operation in operations)), sep="\n")
    print(
        f"seed={SEED} operation_count={len(operations)} unknown_count={unknown_count} "
        f"failed_count={len(history.failed_requests)} stripe_count={stripe_count}"
    )


def test_promises_hold_while_every_role_fails(create_cluster, tmp_path: Path) -> None:
    history = History()
    cluster, gateways = start_loaded_cluster(create_cluster, history)
    first_stripes = list_stripes(cluster)
    assert {len({piece["rack"] for piece in s["pieces"][10:]}) for s in first_stripes} == {4}
    clients = [Client(gateways, history, f"{SEED}/{index}") for index in range(CLIENT_COUNT)]
    injector = FaultInjector(cluster, tmp_path / "snapshots", SEED)
    stripe_ids = run_fault_rounds(cluster, injector, clients)
    print_summary(history, injector, len(stripe_ids))
    first_stripe_ids = {stripe["id"] for stripe in first_stripes}
    assert stripe_ids - first_stripe_ids, "no stripe was committed during the faults"
    assert first_stripe_ids - {stripe["id"] for stripe in list_stripes(cluster)}, "no compaction"

    client = clients[0]
    names = injector.names
    cluster.stop(*injector.generator.sample(names["node"], 2), *names["meta"][:2])
    send_for_each_key(client, client.get_object)
    cluster.start()
    send_for_each_key(client, client.delete_object)
    assert history.list_violations() == []

    gateways[0].delete_bucket(Bucket=BUCKET)
    wait_until(lambda: not list_leaked_files(cluster), "the disks to be empty")


def test_disk_checks_find_planted_violations(create_cluster) -> None:
    history = History()
    cluster, gateways = start_loaded_cluster(create_cluster, history)
    gateways[0].put_object(Bucket=BUCKET, Key="replicated", Body=b"contents")
    cluster.stop("archiver0", "archiver1")
    assert check_protection(cluster) == []

    block = next(block for block in list_blocks(cluster) if block["stripe"] is None)
    stripes = list_stripes(cluster)
    os.unlink(block["copies"][0]["file"])
    os.unlink(stripes[0]["pieces"][3]["file"])
    flip_byte(stripes[1]["pieces"][12]["file"])
    for piece in stripes[2]["pieces"][:5]:
        piece["rack"] = "r0"
    violations = check_protection(cluster) + check_stripe(stripes[2])
    assert [violation.partition(":")[0] for violation in violations] == [
        "fewer than three equal replicas outside a stripe",
        "missing piece",
        "wrong parity",
        "unsafe placement",
    ]
    partial_path = Path(cluster.get_process("r0n0")["data_directory"]) / "incoming" / ("ab" * 16)
    partial_path.touch()
    assert partial_path in list_leaked_files(cluster)


@pytest.mark.parametrize(
    "body, expected",
    [(b"abcd", []), (b"abXd", ["wrong bytes"]), (b"abc", ["wrong length"])],
)
def test_client_finds_a_wrong_body(body: bytes, expected: list[str]) -> None:
    history = History()
    history.contents["etag"] = b"abcd"
    gateway = Mock()
    stream = StreamingBody(io.BytesIO(body), len(body))
    gateway.get_object.return_value = {"ETag": "etag", "Body": stream}
    Client([gateway], history, SEED).get_object(KEYS[0])
    assert [violation.partition(":")[0] for violation in history.violations] == expected


# Each write is (start_s, end_s, written), relative to a truncated GET of "a" at time 0.
@pytest.mark.parametrize(
    "failure_count, writes",
    [
        (0, [(-9, -8, "a"), (-1, 60, "b")]),
        (0, [(-9, -8, "a"), (-1, 60, ABSENT)]),
        (1, [(-9, -8, "a")]),
        (1, [(-9, 60, "a")]),
        (1, [(-9, -8, "b"), (-7, -6, "a")]),
        (1, [(-9, -8, "a"), (60, 61, "b")]),
        # The read of "a" at time 70 proves that "b" took effect before "a".
        (1, [(-9, -8, "a"), (-9, 60, "b"), (70, 71, None)]),
    ],
)
def test_truncated_get_needs_a_concurrent_write(
    failure_count: int, writes: list[tuple[float, float, str | None]]
) -> None:
    history = History()
    history.contents["a"] = b"abcd"
    gateway = Mock()
    stream = StreamingBody(io.BytesIO(b"ab"), 4)
    gateway.get_object.return_value = {"ETag": "a", "ContentLength": 4, "Body": stream}
    client = Client([gateway], history, SEED)
    now_s = time.monotonic()
    assert not client.try_request(client.get_object, KEYS[0])
    for start_s, end_s, written in writes:
        operation = Operation("", now_s + start_s, now_s + end_s, None if written else "a", written)
        history.add_operation(KEYS[0], operation)
    assert history.list_violations() == []
    assert history.count_unexplained_failures() == failure_count


def test_wrong_content_length_is_no_truncation() -> None:
    history = History()
    history.contents["a"] = b"abcd"
    gateway = Mock()
    stream = StreamingBody(io.BytesIO(b"abcd"), 5)
    gateway.get_object.return_value = {"ETag": "a", "ContentLength": 5, "Body": stream}
    client = Client([gateway], history, SEED)
    assert not client.try_request(client.get_object, KEYS[0])
    assert history.truncated_gets == []


# Each operation is (start_s, end_s, observed, written).
@pytest.mark.parametrize(
    "is_linearizable, operations",
    [
        (True, [(0, 9, None, "a"), (1, 9, None, "b"), (2, 3, "b", None), (4, 5, "a", None)]),
        (True, [(0, math.inf, None, "a"), (1, 2, None, "b"), (3, 4, "a", None)]),
        (True, [(0, math.inf, None, "a"), (1, math.inf, "a", "b"), (3, 4, "b", None)]),
        (True, [(0, math.inf, None, "a"), (1, 2, ABSENT, None)]),
        (False, [(0, 1, None, "a"), (2, 3, None, "b"), (4, 5, "a", None)]),
        (False, [(0, 1, None, "a"), (2, 3, ABSENT, None)]),
        (False, [(0, 1, None, "a"), (2, 3, None, ABSENT), (4, 5, "a", None)]),
        (False, [(0, 1, "a", None), (2, 3, None, "a")]),
        (False, [(0, 9, None, "a"), (1, 2, "a", None), (3, 4, ABSENT, None)]),
        (False, [(0, 5, ABSENT, "a"), (0, 5, ABSENT, "b")]),
        (False, [(0, math.inf, None, "a"), (1, 2, "a", "b"), (3, 4, "a", None)]),
    ],
)
def test_history_check(is_linearizable: bool, operations: list[tuple[Any, ...]]) -> None:
    unexplained = find_unexplained_operations([Operation("", *entry) for entry in operations])
    assert (unexplained == []) == is_linearizable
