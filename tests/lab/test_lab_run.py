"""Whole lab runs on a small cluster."""

import json
import subprocess
from pathlib import Path
from typing import Any

import pytest

from support.cluster import BINARY_DIRECTORY

pytestmark = pytest.mark.usefixtures("require_namespaces")

SCENARIO = """
seed = 7

[[racks]]
count = 7
nodes_per_rack = 3
node_mbit_s = 200
uplink_mbit_s = 20

[data]
cold_size = "80MiB"
hot_size = "8MiB"
block_sizes = [["256KiB", 0.8], ["16KiB..1MiB", 0.2]]

[reads]
mbit_s = 5
sizes = [["16KiB", 1.0]]
zipf = 0.8
cold_fraction = 0.5
"""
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


def run_lab(*arguments: object) -> subprocess.CompletedProcess[str]:
    command = [BINARY_DIRECTORY / "stripeline-lab", *map(str, arguments)]
    return subprocess.run(command, capture_output=True, text=True, timeout=900)


def run_scenario(directory: Path, text: str, *options: str) -> tuple[int, dict[str, Any]]:
    scenario_path, report_path = directory / "scenario.toml", directory / "report.json"
    scenario_path.write_text(text)
    result = run_lab("run", scenario_path, "--quick", "--report", report_path, *options)
    assert report_path.exists(), result.stderr
    return result.returncode, json.loads(report_path.read_text())


def test_archival_keeps_every_promise(tmp_path: Path) -> None:
    status, report = run_scenario(tmp_path, SCENARIO)
    assert (report["promise_violations"], report["job_failure"], status) == ([], "", 0)
    assert report["archived_bytes"] == report["job"]["archived_bytes"] > 0.8 * report["cold_bytes"]
    assert 0 < report["cap_peak_ratio"] <= 1
    assert report["crossings_per_stripe"] >= 2
    assert 1.4 <= report["footprint_ratio"] < 2
    assert report["reads"]["during"]["count"] > 0

    image_path = tmp_path / "uplinks.png"
    assert run_lab("plot", tmp_path / "report.artifacts", "--output", image_path).returncode == 0
    assert image_path.read_bytes().startswith(b"\x89PNG")


def test_archival_without_the_pacer_is_reported(tmp_path: Path) -> None:
    status, report = run_scenario(tmp_path, SCENARIO, "--no-pacing")
    assert status != 0
    assert report["cap_peak_ratio"] > 1
    assert set(report["violation_counts"]) == {"cap"}


def test_promises_hold_under_faults_and_writes(tmp_path: Path) -> None:
    status, report = run_scenario(tmp_path, SCENARIO + FAULTS)
    assert (report["promise_violations"], report["job_failure"], status) == ([], "", 0)
    assert len(report["faults_fired"]) == 5
    assert report["archived_bytes"] > 0
