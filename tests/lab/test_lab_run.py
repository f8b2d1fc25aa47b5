"""Whole lab runs on a small cluster."""

import os
import signal
import subprocess
from pathlib import Path

import pytest

from support.cluster import BINARY_DIRECTORY
from support.lab import SCENARIO, run_lab, run_scenario

pytestmark = pytest.mark.usefixtures("require_namespaces")


def test_archival_keeps_every_promise(tmp_path: Path) -> None:
    status, report = run_scenario(tmp_path, SCENARIO, "--forecast")
    assert (report["promise_violations"], report["job_failure"], status) == ([], "", 0)
    assert report["archived_bytes"] == report["job"]["archived_bytes"] > 0.8 * report["cold_bytes"]
    assert report["forecast"]["selected_bytes"] == report["cold_bytes"]
    assert 0 < report["cap_peak_ratio"] <= 1
    assert report["crossings_per_stripe"] >= 2
    assert 1.4 <= report["footprint_ratio"] < 2
    assert report["reads"]["during"]["count"] > 0

    image_path = tmp_path / "uplinks.png"
    assert run_lab("plot", tmp_path / "report.artifacts", "--output", image_path).returncode == 0
    assert image_path.read_bytes().startswith(b"\x89PNG")


def test_rebuild_of_a_lost_rack_is_measured_and_keeps_a_configured_share(tmp_path: Path) -> None:
    scenario = SCENARIO.replace('"80MiB"', '"30MiB"')
    status, report = run_scenario(
        tmp_path, scenario, "--lose=r2", "--config=archive.repair_share=0.3"
    )
    assert status == 0 and report["promise_violations"] == []
    rebuild = report["rebuild"]
    assert rebuild["piece_bytes"] > rebuild["replica_bytes"] > 0
    assert 1 < report["repair_crossings_per_byte"] < 10
    assert report["rebuild_s"] > 0 and 0 < rebuild["mean_cap_use"] <= 1
    crossing_bytes = 3.4 * rebuild["piece_bytes"] + rebuild["replica_bytes"]
    assert report["rebuild_bound_s"] == pytest.approx(crossing_bytes / (6 * 0.3 * 2.5e6), abs=0.01)


def test_archival_without_the_pacer_is_reported(tmp_path: Path) -> None:
    status, report = run_scenario(tmp_path, SCENARIO, "--no-pacing")
    assert status != 0
    assert report["cap_peak_ratio"] > 1
    assert set(report["violation_counts"]) == {"cap"}


def test_sweep_reports_a_run_that_cannot_start(tmp_path: Path) -> None:
    (tmp_path / "small.toml").write_text(SCENARIO)
    result = run_lab(
        *"sweep small.toml --vary archive.link_share=0.9,0 --directory reports".split(),
        "--run-options=--quick --set data.cold_size=8MiB",
        directory=tmp_path,
    )
    _, _, valid_row, invalid_row = result.stdout.splitlines()
    assert valid_row.startswith("| small archive.link_share=0.9 | auto | 1 |")
    assert valid_row.endswith("| 0 | 0 |")
    assert invalid_row.endswith("| no report |")
    assert result.returncode != 0


def test_interrupt_leaves_no_process_and_no_data(tmp_path: Path) -> None:
    (tmp_path / "small.toml").write_text(SCENARIO)
    temporary_directory = tmp_path / "temporary"
    temporary_directory.mkdir()
    command = [BINARY_DIRECTORY / "stripeline-lab", "run", "small.toml", "--report", "report.json"]

    def count_cluster_processes() -> int:
        listing = subprocess.run(["ps", "-eww", "-o", "args"], capture_output=True, text=True)
        return listing.stdout.count(str(temporary_directory))

    with subprocess.Popen(
        [*command, "--storage", "disk"],
        cwd=tmp_path,
        env=os.environ | {"TMPDIR": str(temporary_directory)},
        stderr=subprocess.PIPE,
        text=True,
    ) as process:
        assert any("loading" in line for line in process.stderr or ())
        assert count_cluster_processes() > 30
        process.send_signal(signal.SIGTERM)
        assert process.wait() == 130
    assert count_cluster_processes() == 0
    assert list(temporary_directory.iterdir()) == []
