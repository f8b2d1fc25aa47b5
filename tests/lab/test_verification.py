"""The wait for a quiet cluster, when a write takes effect after the final read."""

import time
from pathlib import Path

import pytest

from stripeline_lab.admin import ClusterAdmin
from stripeline_lab.bulk_transfer import load_dataset
from stripeline_lab.dataset import COLD_BUCKET, Dataset, create_value, generate_content
from stripeline_lab.history import Operation
from stripeline_lab.inventory import InventoryScanner
from stripeline_lab.verification import (
    check_clients,
    create_final_state_checker,
    read_final_values,
    wait_until_quiet,
)
from support.cluster import DEFAULT_TIMEOUT_S, STRIPELINE

NAME = "object"
OLD_VALUE, NEW_VALUE = (
    create_value(1, f"{COLD_BUCKET}/{NAME}", version, 1000) for version in range(2)
)
DATASET = Dataset(cold=[OLD_VALUE], hot=[])


@pytest.mark.parametrize(
    ("error", "timeout_s", "expected_checks"),
    [("timeout", DEFAULT_TIMEOUT_S, set()), ("", 3, {"orphan"})],
    ids=["timed-out", "acknowledged"],
)
def test_only_a_failed_write_may_take_effect_after_the_final_read(
    create_cluster, error: str, timeout_s: float, expected_checks: set[str]
) -> None:
    cluster = create_cluster(rack_count=3, nodes_per_rack=1, pack_objects=False)
    nodes = cluster.list_processes("node")
    access = ClusterAdmin(STRIPELINE, cluster.directory / "cluster.json").get_s3_access([])
    load_dataset(access, DATASET)
    now = time.time()
    history = [Operation("put", *NEW_VALUE, now, now, now, error)]
    history += read_final_values(access, DATASET, history, all_keys=False)
    racks = {node["name"]: node["rack"] for node in nodes}
    checker = create_final_state_checker(DATASET, history, racks, max_pieces_per_rack=4)
    assert checker.current_tags == {OLD_VALUE.tag}

    body = generate_content(NEW_VALUE.tag, NEW_VALUE.size)
    cluster.create_s3_client().put_object(Bucket=COLD_BUCKET, Key=NAME, Body=body)
    scanner = InventoryScanner({node["name"]: Path(node["data_directory"]) for node in nodes})
    state = wait_until_quiet(
        checker, lambda: ([], scanner.scan_disks()), access, DATASET, history, timeout_s
    )

    # The old value is also a missing-replica once its files are deleted.
    assert {violation.check for violation in state.violations} >= expected_checks
    assert bool(state.violations) == bool(check_clients(DATASET, history)) == bool(expected_checks)
