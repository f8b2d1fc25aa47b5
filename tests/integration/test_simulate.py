"""`stripeline simulate` on an operator's topology file."""

import json
from pathlib import Path
from typing import Any

import pytest

from support.cluster import create_topology, run_stripeline

TOPOLOGY = create_topology("127.0.0.1", settings="[archive]\nlink_share = 0.3")
BATCH_BYTES = 200e9


def simulate_topology(path: Path, text: str) -> dict[str, Any]:
    path.write_text(text)
    result = run_stripeline("simulate", path, "--batch-size=200GB", "--window=5m", "--json")
    report: dict[str, Any] = json.loads(result.stdout)
    return report


def test_links_or_declared_disks_set_the_time(tmp_path: Path) -> None:
    path = tmp_path / "topology.toml"
    report = simulate_topology(path, TOPOLOGY)
    assert report["bound_s"] == pytest.approx(0.2 * BATCH_BYTES / (6 * 0.3 * 10e9 / 8), rel=0.01)
    assert report["window_met"]

    disks = "[[nodes]]\ndisk_access_ms = 8\ndisk_mbyte_s = 50"
    report = simulate_topology(path, TOPOLOGY.replace("[[nodes]]", disks))
    assert report["disk_bound_s"] == pytest.approx(1.4 * BATCH_BYTES / (24 * 0.5 * 50e6), rel=0.01)
    assert report["bottleneck_links"][0].endswith(".disk")
    assert not report["window_met"]


@pytest.mark.parametrize("arguments", [[], ["--batch-size=0B"]])
def test_topology_file_needs_a_batch_size(tmp_path: Path, arguments: list[str]) -> None:
    path = tmp_path / "topology.toml"
    path.write_text(TOPOLOGY)
    result = run_stripeline("simulate", path, *arguments, check=False)
    assert result.returncode != 0
    assert "--batch-size" in result.stderr
