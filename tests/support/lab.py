"""Runs `stripeline-lab` on a small scenario."""

import json
import subprocess
from pathlib import Path
from typing import Any

from support.cluster import BINARY_DIRECTORY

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


def run_lab(*arguments: object, directory: Path | None = None) -> subprocess.CompletedProcess[str]:
    command = [BINARY_DIRECTORY / "stripeline-lab", *map(str, arguments)]
    return subprocess.run(command, cwd=directory, capture_output=True, text=True, timeout=900)


def run_scenario(directory: Path, text: str, *options: str) -> tuple[int, dict[str, Any]]:
    scenario_path, report_path = directory / "scenario.toml", directory / "report.json"
    scenario_path.write_text(text)
    result = run_lab("run", scenario_path, "--quick", "--report", report_path, *options)
    assert report_path.exists(), result.stderr
    return result.returncode, json.loads(report_path.read_text())
