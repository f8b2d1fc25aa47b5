"""The workload and the checker against a cluster that the lab did not start."""

import json
import subprocess
from pathlib import Path

from support.cluster import BINARY_DIRECTORY, Cluster, wait_until

SCENARIO = """
[[racks]]
count = 6
nodes_per_rack = 4
node_mbit_s = 10000
uplink_mbit_s = 10000

[data]
cold_size = "4MiB"
hot_size = "1MiB"
block_sizes = [["64KiB", 1.0]]

[reads]
mbit_s = 5
sizes = [["16KiB", 1.0]]
cold_fraction = 0.5

[writes]
mbit_s = 2
deletes_per_s = 2
overwrites_per_s = 2
"""


def test_checker_passes_a_correct_cluster_and_catches_changed_parity(
    cluster: Cluster, tmp_path: Path
) -> None:
    (tmp_path / "scenario.toml").write_text(SCENARIO)

    def run_lab(command_line: str) -> subprocess.CompletedProcess[str]:
        command = [BINARY_DIRECTORY / "stripeline-lab", *command_line.split()]
        command += ["--cluster", cluster.directory / "cluster.json"]
        return subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, timeout=600)

    def list_failed_checks() -> list[str]:
        run_lab("inventory --output files.jsonl").check_returncode()
        (tmp_path / "report.json").unlink(missing_ok=True)
        run_lab("check scenario.toml --history h --inventory files.jsonl --report report.json")
        return list(json.loads((tmp_path / "report.json").read_text())["violation_counts"])

    run_lab("load scenario.toml").check_returncode()
    run_lab("inventory --output loaded.jsonl").check_returncode()
    assert json.loads(run_lab("bound scenario.toml --inventory loaded.jsonl").stdout)["bound_s"] > 0
    run_lab("clients scenario.toml --history h --duration 1").check_returncode()
    cluster.run("archive", "run", "--older-than", "0s", "--bucket", "cold")
    run_lab("clients scenario.toml --history h --duration 1").check_returncode()
    wait_until(lambda: not list_failed_checks(), "the cluster is quiet and passes every check")

    parity_path = Path(cluster.run_json("stripe", "list")["stripes"][0]["pieces"][13]["file"])
    content = bytearray(parity_path.read_bytes())
    content[100] ^= 1
    parity_path.write_bytes(content)
    assert list_failed_checks() == ["parity"]
