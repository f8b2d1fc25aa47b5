"""The workload and the checker against a cluster that the lab did not start."""

import json
import subprocess
from pathlib import Path

import pytest

from support.cluster import BINARY_DIRECTORY, Cluster, wait_until
from support.lab import run_lab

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

    def run_command(command_line: str) -> subprocess.CompletedProcess[str]:
        cluster_file = cluster.directory / "cluster.json"
        return run_lab(*command_line.split(), "--cluster", cluster_file, directory=tmp_path)

    def list_failed_checks() -> list[str]:
        run_command("inventory --output files.jsonl.gz").check_returncode()
        (tmp_path / "report.json").unlink(missing_ok=True)
        run_command(
            "check scenario.toml --history h --inventory files.jsonl.gz --report report.json"
        )
        return list(json.loads((tmp_path / "report.json").read_text())["violation_counts"])

    run_command("load scenario.toml").check_returncode()
    run_command("inventory --output loaded.jsonl").check_returncode()
    assert (
        json.loads(run_command("bound scenario.toml --inventory loaded.jsonl").stdout)["bound_s"]
        > 0
    )
    run_command("clients scenario.toml --history h --duration 1").check_returncode()
    cluster.run("archive", "run", "--older-than", "0s", "--bucket", "cold")
    run_command("clients scenario.toml --history h --duration 1").check_returncode()
    wait_until(lambda: not list_failed_checks(), "the cluster is quiet and passes every check")

    parity_path = Path(cluster.run_json("stripe", "list")["stripes"][0]["pieces"][13]["file"])
    content = bytearray(parity_path.read_bytes())
    content[100] ^= 1
    parity_path.write_bytes(content)
    assert list_failed_checks() == ["parity"]


@pytest.mark.parametrize("host_count", [6, 7, 24])
def test_topology_needs_a_machine_for_each_rack_or_node(tmp_path: Path, host_count: int) -> None:
    (tmp_path / "scenario.toml").write_text(SCENARIO)
    hosts = [f"host{index}.invalid" for index in range(host_count)]
    result = run_lab(
        *("topology", tmp_path / "scenario.toml", "--data-directory", tmp_path / "data"),
        *("--node-hosts", *hosts, "--meta-hosts", *hosts[:5]),
        *("--gateway-hosts", hosts[0], "--archiver-hosts", hosts[0]),
    )
    if host_count == 7:
        assert "6 racks or 24 nodes: host_count=7" in result.stderr
        return
    assert ("test_stand_in" in result.stdout) == (host_count == 6)
    (tmp_path / "topology.toml").write_text(result.stdout)
    arguments = "init --topology topology.toml --dir cluster".split()
    subprocess.run([BINARY_DIRECTORY / "stripeline", *arguments], cwd=tmp_path, check=True)
    processes = json.loads((tmp_path / "cluster/cluster.json").read_text())["processes"]
    assert {item["host"] for item in processes if item["role"] == "node"} == set(hosts)
