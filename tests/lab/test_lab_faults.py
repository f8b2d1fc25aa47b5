"""A whole lab run with faults and writes."""

from pathlib import Path

import pytest

from support.lab import SCENARIO, run_scenario

pytestmark = pytest.mark.usefixtures("require_namespaces")

# They fire at once, so that they hit the job however fast or slow the machine is.
FAULTS = """
[writes]
mbit_s = 1
deletes_per_s = 1
overwrites_per_s = 1

[[faults]]
at_s = 0
kind = "corrupt"
target = "node:any"

[[faults]]
at_s = 0.5
kind = "wipe"
target = "node:busiest"
duration_s = 1

[[faults]]
at_s = 0.5
kind = "disk-full"
target = "node:any"
duration_s = 2

[[faults]]
at_s = 1
kind = "rollback"
target = "meta:any"
duration_s = 1

[[faults]]
at_s = 1
kind = "partition"
target = "rack:any"
duration_s = 2
"""


def test_promises_hold_under_faults_and_writes(tmp_path: Path) -> None:
    status, report = run_scenario(tmp_path, SCENARIO + FAULTS)
    assert (report["promise_violations"], report["job_failure"], status) == ([], "", 0)
    assert len(report["faults_fired"]) == 5
    assert report["archived_bytes"] > 0


SLOW_MACHINES = """
[[faults]]
at_s = 0
kind = "slow-link"
target = "node:r1n0"
factor = 0.004

[[faults]]
at_s = 0
kind = "throttle"
target = "rack:r2"
factor = 0.5
"""


def test_hedges_pass_a_crawling_node_and_keep_the_promises(tmp_path: Path) -> None:
    status, report = run_scenario(
        tmp_path, SCENARIO + SLOW_MACHINES, "--set", "data.cold_size=48MiB"
    )
    assert (report["promise_violations"], report["job_failure"], status) == ([], "", 0)
    assert len(report["faults_fired"]) == 2
    assert report["job"]["archived_blocks"] > report["job"]["selected_blocks"] - 10
    # A superseded attempt is aborted, but has not failed.
    assert report["archive_report"]["aborted_attempts"] > report["job"]["failed_attempts"]
