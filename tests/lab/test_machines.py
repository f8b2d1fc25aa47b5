"""The main job on one machine for each rack, and the checks of its joined files."""

import json
import math
import random
import shutil
from pathlib import Path
from typing import Any

import numpy as np
import pytest

from stripeline_lab.admin import parse_stripe
from stripeline_lab.bound import Outage, extend_bound
from stripeline_lab.checks.final_state import FinalStateChecker
from stripeline_lab.checks.fingerprint import compute_fingerprint
from stripeline_lab.checks.reed_solomon import encode_parities
from stripeline_lab.compiled_client import FAILED, OK, WRONG, CompiledClient, Request
from stripeline_lab.dataset import Value
from stripeline_lab.file_events import DELETED, FileEvent
from stripeline_lab.inventory import InventoryScanner, parse_stored_file
from stripeline_lab.machines.machine import INVENTORY_FILE, STRIPES_FILE
from stripeline_lab.machines.scans import check_scans, list_unlisted_stripes
from stripeline_lab.records import read_records, write_records
from stripeline_lab.s3 import S3Access
from stripeline_lab.sandbox import run_in_sandbox
from stripeline_lab.traffic import ARCHIVAL
from support.cluster import BINARY_DIRECTORY, Cluster
from support.lab import run_lab
from support.scripted_archival import RACKS, ScriptedArchival

SCENARIO = """
[[racks]]
count = 5
nodes_per_rack = 4
node_mbit_s = 1000
uplink_mbit_s = 100

[data]
cold_size = "20MiB"
hot_size = "1MiB"
object_sizes = [["100KiB..400KiB", 1.0]]
max_block_size = "256KiB"

[reads]
mbit_s = 10
sizes = [["1KiB..16KiB", 1.0]]
cold_fraction = 0.5

[[faults]]
at_s = 0
kind = "pause"
target = "rack:r4"
duration_s = 0.2
"""


def create_report(directory: Path) -> dict[str, Any]:
    machines = sorted(directory.glob("machine*"))
    result = run_lab(
        "machine", "report", "scenario.toml", *machines, "--report=r.json", directory=directory
    )
    report: dict[str, Any] = json.loads((directory / "r.json").read_text())
    assert (result.returncode != 0) == bool(report["promise_violations"]), result.stderr
    assert "| Time / uplink bound |" in result.stdout
    return report


@pytest.mark.usefixtures("require_namespaces")
def test_report_passes_a_correct_run_and_catches_changed_files(tmp_path: Path) -> None:
    scenario = tmp_path / "scenario.toml"
    scenario.write_text(SCENARIO)
    probe = Path(__file__).with_name("machines_probe.py")
    assert run_in_sandbox(list(map(str, (probe, BINARY_DIRECTORY, scenario, tmp_path)))) == 0
    shutil.rmtree(tmp_path / "data")

    report = create_report(tmp_path)
    assert report["promise_violations"] == []
    assert report["archived_bytes"] > report["cold_bytes"] / 2
    separate_count = report["separate_gateway_reads"]["during"]["count"]
    assert 0 < separate_count < report["reads"]["during"]["count"]
    assert report["final_read_count"] > report["cold_object_count"]
    assert report["crossings_per_stripe"] > 1 and 0 < report["cap_peak_ratio"] <= 1
    assert [(item["kind"], item["targets"]) for item in report["faults_fired"]] == [
        ("pause", ["r4"])
    ]
    phases = report["time_breakdown"]["phases"]
    assert phases["last_spare_deleted"]["last_s"] == pytest.approx(report["elapsed_s"], abs=0.01)

    machines = sorted(tmp_path.glob("rebuild/machine*"))
    arguments = ("machine", "rebuild-report", "scenario.toml", *machines, "--report=rebuild.json")
    assert run_lab(*arguments, directory=tmp_path).returncode == 0
    rebuild = json.loads((tmp_path / "rebuild.json").read_text())
    assert rebuild["rebuild"]["piece_bytes"] > 0 and 1 < rebuild["repair_crossings_per_byte"] < 10

    stripes = read_records(tmp_path / "machine0/scan0/stripes.jsonl.gz", parse_stripe)
    parity = stripes[0].pieces[-1]
    seen_files = {
        file.key: file
        for path in tmp_path.glob("machine*/seen_files.jsonl.gz")
        for file in read_records(path, parse_stored_file)
    }
    unlisted_contents = [
        [(seen_files[piece.key].block, piece.length) for piece in stripe.pieces[:10]]
        for stripe in (stripes[0], *list_unlisted_stripes(stripes[1:], seen_files))
    ]
    assert unlisted_contents[0] in unlisted_contents[1:]
    for path in tmp_path.glob("machine*/scan0/inventory.jsonl.gz"):
        files = read_records(path, parse_stored_file)
        write_records(
            path,
            [file._replace(fingerprint="00") if file.key == parity.key else file for file in files],
        )
    path = tmp_path / "machine1/file_events.jsonl.gz"
    write_records(
        path,
        [
            event._replace(time=report["start_time"] - 1) if event.kind == DELETED else event
            for event in read_records(path, FileEvent)
        ],
    )
    traffic = dict(np.load(tmp_path / "machine2/traffic.npz"))
    traffic["wire_bytes"][0, ARCHIVAL, 0] = 4_000_000
    np.savez(tmp_path / "machine2/traffic.npz", **traffic)
    counts = create_report(tmp_path)["violation_counts"]
    assert counts.keys() == {"parity", "early-delete", "two-loss-survival", "cap"}
    assert counts["parity"] == counts["cap"] == 1


def test_bound_grows_by_the_capacity_that_outages_take() -> None:
    caps = {"r0": 3.0, "r1": 1.0}
    assert extend_bound(10, caps, [Outage("r0n0", 0, math.inf), Outage("r1", 10, 20)]) == 10
    assert extend_bound(10, caps, [Outage("r0", 1, 5), Outage("r0", 3, 5)]) == 13
    assert extend_bound(10, caps, [Outage("r0", 5, math.inf)]) == 25


def test_only_a_surplus_file_of_every_scan_is_a_violation(tmp_path: Path) -> None:
    archival = ScriptedArchival(tmp_path / "disks", is_packed=False)
    archival.commit_stripe()
    archival.delete_spares()
    values = {value.tag: value for value in archival.values}
    checker = FinalStateChecker(values, set(values), RACKS, 4)
    leak = archival.write_block(b"leaked" * 10, ["r0n0"])
    for index in range(2):
        in_transit = archival.write_block(b"moving" * 10, ["r1n0"])
        (directory := tmp_path / f"scan{index}").mkdir()
        write_records(directory / STRIPES_FILE, archival.stripes)
        write_records(
            directory / INVENTORY_FILE, InventoryScanner(archival.directories).scan_disks()
        )
        archival.delete_pieces(in_transit)
    result = check_scans(checker, [tmp_path], [tmp_path])
    assert [leak[0].file_name in item.detail for item in result.state.violations] == [True]
    assert result.transient_count == 2


def test_compiled_client_tells_right_wrong_and_failed_reads_apart(cluster: Cluster) -> None:
    description = json.loads((cluster.directory / "cluster.json").read_text())
    access = S3Access(
        (description["endpoint"],), description["access_key"], description["secret_key"]
    )
    client = CompiledClient(BINARY_DIRECTORY / "stripeline-lab-client", access)
    value = Value("bucket/key", 2**63 + 1, 600_001)
    requests = {
        Request("PUT", Value("bucket", 1, 0), range(0)): OK,
        Request("PUT", value, range(value.size)): OK,
        Request("GET", value, range(value.size)): OK,
        Request("GET", value, range(3, 300_000)): OK,
        Request("GET", value._replace(tag=3), range(5, 50)): WRONG,
        Request("GET", value, range(600_000, 600_002)): WRONG,
        Request("GET", value._replace(key="bucket/absent"), range(16)): WRONG,
        Request("GET", value, range(700_000, 700_002)): FAILED,
    }
    results = client.run_requests(list(requests), connection_count=1)
    assert [result.outcome for result in results] == list(requests.values())


def test_fingerprints_commute_with_the_code_and_detect_moved_chunks() -> None:
    generator = random.Random(1)
    blocks = [generator.randbytes(size) for size in (1, 7, 232, 4097, 266_104, 600_001, *[99] * 4)]
    fingerprints = list(map(compute_fingerprint, blocks))
    assert encode_parities(fingerprints) == list(map(compute_fingerprint, encode_parities(blocks)))
    block = blocks[5]
    assert compute_fingerprint(block[4096:8192] + block[:4096] + block[8192:]) != fingerprints[5]
    assert compute_fingerprint(block[:-1] + bytes([block[-1] ^ 1])) != fingerprints[5]
