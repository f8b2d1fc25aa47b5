"""Loses a rack of stub nodes under real metas and a real archiver, and prints one JSON object.

    PYTHONPATH=tests python3 benchmarks/rack_loss.py second-failure DIRECTORY --stripes 330000
    PYTHONPATH=tests python3 benchmarks/rack_loss.py rebuild DIRECTORY --stripes 5000

Every stripe has pieces in the lost rack. `second-failure` then loses a node that holds as many
pieces as one of that rack's. Stubs have no disks and no customers, so rates are best cases.
An existing DIRECTORY keeps its inventory, without what earlier runs have rebuilt.
"""

import argparse
import contextlib
import json
import re
import resource
import subprocess
import time
import tomllib
import urllib.request
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from support.cluster import BINARY_DIRECTORY, run_stripeline, wait_until

VOTERS_PER_GROUP = 5
NODES_PER_RACK = 40
NODES_PER_PROCESS = 600
SLOW_UPLINK_MBIT_S = 1000
URGENT_REPAIR_SHARE = 0.5
BOUND_CROSSING_COUNT = 3.4
REPAIR_DELAY_S = 1
METRICS_PORT_OFFSET = 3
TIMEOUT_S = 1800


class StubCluster:
    def __init__(self, arguments: argparse.Namespace, group_count: int = 1) -> None:
        self.directory: Path = arguments.directory
        self.config_path = self.directory / "stripeline.toml"
        self.node_count: int = arguments.nodes
        self.program = [f"{BINARY_DIRECTORY}/archiver_benchmark", f"--config={self.config_path}"]
        self._stubs: dict[int, subprocess.Popen[bytes]] = {}
        self._metas = [f"meta{index}" for index in range(VOTERS_PER_GROUP * group_count)]
        if not self.directory.exists():
            self._load_inventory(arguments, group_count)

    def _load_inventory(self, arguments: argparse.Namespace, group_count: int) -> None:
        shape = ["--racks", 3, "--nodes-per-rack", 1, "--meta-groups", group_count]
        self._control("up", *shape, "--only", *self._metas)
        self._control("down")
        with self.config_path.open("a") as config:
            config.write(f'\n[maintenance]\nrepair_delay = "{REPAIR_DELAY_S}s"\n')
        names = ("nodes", "stripes", "blocks", "layout", "slow_racks", "uplink_mbit_s")
        options = [f"--{name.replace('_', '-')}={getattr(arguments, name)}" for name in names]
        options += ["--fill-first-node"] * (arguments.measurement == "second-failure")
        subprocess.run([*self.program, "load", *options], check=True)

    def _control(self, action: str, *options: object) -> None:
        run_stripeline("cluster", action, "--dir", self.directory, *options)

    @contextlib.contextmanager
    def run_processes(self) -> Iterator[None]:
        """Node 0 and rack r1 each have a process of their own."""
        bounds = [0, 1, NODES_PER_RACK]
        bounds += [*range(2 * NODES_PER_RACK, self.node_count, NODES_PER_PROCESS), self.node_count]
        try:
            self._control("up", "--only", *self._metas)
            for begin, end in zip(bounds, bounds[1:]):
                options = ["stubs", f"--begin={begin}", f"--end={end}"]
                self._stubs[begin] = subprocess.Popen([*self.program, *options])
            wait_until(lambda: self._count_running_nodes() == self.node_count, "stubs", TIMEOUT_S)
            (self.directory / "logs/archiver0.log").unlink(missing_ok=True)
            self._control("up", "--only", "archiver0")
            wait_until(lambda: self.get_metric("archiver_live_nodes") == self.node_count, "leases")
            wait_until(lambda: self.get_redundancy().get("degraded_stripes") == 0, "redundancy")
            yield
        finally:
            for first_node in list(self._stubs):
                self.kill_stubs(first_node)
            self._control("down")

    def kill_stubs(self, first_node: int) -> float:
        """Returns the time of the loss."""
        process = self._stubs.pop(first_node)
        process.kill()
        process.wait()
        return time.time()

    def get_status(self) -> Any:
        return json.loads(run_stripeline("status", "--json", "--config", self.config_path).stdout)

    def _count_running_nodes(self) -> int:
        nodes = self.get_status()["nodes"]
        return sum(node["state"] == "up" and node["free_bytes"] > 0 for node in nodes)

    def get_redundancy(self) -> dict[str, Any]:
        return self.get_status()["redundancy"] or {}

    def get_metric(self, name: str) -> float:
        archiver = tomllib.loads(self.config_path.read_text())["archivers"][0]
        url = f"http://{archiver['host']}:{archiver['port'] + METRICS_PORT_OFFSET}/metrics"
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
            url, None, 60
        ) as response:
            match = re.search(rf"^stripeline_{name} (.*)$", response.read().decode(), re.MULTILINE)
        return float(match[1]) if match else 0

    def read_archiver_log(self) -> str:
        return (self.directory / "logs/archiver0.log").read_text()

    def list_process_ids(self) -> dict[str, int]:
        processes = json.loads((self.directory / "cluster.json").read_text())["processes"]
        pids = {process["name"]: process.get("pid") for process in processes}
        return {name: pids[name] for name in [*self._metas, "archiver0"]}

    def measure_archiver(self) -> dict[str, float]:
        pid = self.list_process_ids()["archiver0"]
        peak = re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())
        return {"archiver_peak_mib": int(peak[1]) // 1024 if peak else 0}


def wait_for_count(cluster: StubCluster, lost_node_count: int, start_time: float) -> dict[str, Any]:
    """Polls `status` until it has the nodes down and a complete count."""
    false_full_count = 0
    while time.time() < start_time + TIMEOUT_S:
        status = cluster.get_status()
        if sum(node["state"] == "down" for node in status["nodes"]) < lost_node_count:
            continue
        counts = status["redundancy"] or {}
        false_full_count += counts.get("repair_backlog_bytes") == 0
        if counts.get("is_complete"):
            elapsed_s = round(time.time() - start_time, 1)
            return {"true_status_s": elapsed_s, "false_full_count": false_full_count} | {
                name: count for name, count in counts.items() if re.search("stripes|blocks", name)
            }
    raise TimeoutError(f"status has no complete count after {TIMEOUT_S} s")


def measure_second_failure(cluster: StubCluster, pause_s: float | None) -> dict[str, Any]:
    def wait_for_urgent_repair() -> float:
        wait_until(lambda: "margin=0: OK" in cluster.read_archiver_log()[log_size:], "a repair")
        return round(time.time() - start_time, 1)

    start_time = cluster.kill_stubs(NODES_PER_RACK)
    report = {}
    if pause_s is None:
        report["rack"] = wait_for_count(cluster, NODES_PER_RACK, start_time)
    time.sleep(pause_s or 0)
    log_size = len(cluster.read_archiver_log())
    start_time = cluster.kill_stubs(0)
    with ThreadPoolExecutor() as executor:
        repair_s = executor.submit(wait_for_urgent_repair)
        report["node"] = wait_for_count(cluster, NODES_PER_RACK + 1, start_time)
        report["node"]["first_urgent_repair_done_s"] = repair_s.result()
    return report


def measure_rebuild(cluster: StubCluster, total_cap: float) -> dict[str, Any]:
    cluster.kill_stubs(NODES_PER_RACK)
    wait_until(lambda: cluster.get_metric("repair_queue_length") > 0, "the first repair")
    start_time = time.time()
    samples = []
    while cluster.get_metric("repair_queue_length") > 0:
        samples.append((time.time(), cluster.get_metric("repair_written_bytes_total")))
        time.sleep(0.25)
    rebuild_s = time.time() - start_time
    rebuilt_bytes = cluster.get_metric("repair_written_bytes_total")
    crossing_bytes = cluster.get_metric("repair_cross_rack_bytes_total")
    bound_s = BOUND_CROSSING_COUNT * rebuilt_bytes / total_cap

    def find_time(fraction: float) -> float:
        times = [moment for moment, count in samples if count >= fraction * rebuilt_bytes]
        return round(min(times, default=start_time + rebuild_s) - start_time, 1)

    return {
        "rebuild_s": round(rebuild_s, 1),
        "rebuild_bound_s": round(bound_s, 1),
        "rebuild_bound_ratio": round(rebuild_s / bound_s, 2),
        "repair_crossings_per_byte": round(crossing_bytes / rebuilt_bytes, 2),
        "mean_payload_cap_use": round(crossing_bytes / total_cap / rebuild_s, 2),
        "seconds_until_percent": {percent: find_time(percent / 100) for percent in (10, 50, 90)},
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("measurement", choices=["second-failure", "rebuild"])
    parser.add_argument("directory", type=Path)
    parser.add_argument("--nodes", type=int, default=2400)
    parser.add_argument("--slow-racks", type=int, default=12)
    parser.add_argument("--uplink-mbit-s", type=float, default=10_000)
    parser.add_argument("--stripes", type=int, default=5000)
    parser.add_argument("--blocks", type=int, default=0, help="replicated; a multiple of 100")
    parser.add_argument("--layout", default="3+3+3+3+2", help="pieces by rack, the lost one first")
    parser.add_argument(
        "--pause", type=float, help="seconds between the losses (default: until the first count)"
    )
    arguments = parser.parse_args()
    _, descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    fast_rack_count = arguments.nodes // NODES_PER_RACK - arguments.slow_racks - 1
    mbit_s = fast_rack_count * arguments.uplink_mbit_s + arguments.slow_racks * SLOW_UPLINK_MBIT_S
    cluster = StubCluster(arguments)
    with cluster.run_processes():
        if arguments.measurement == "rebuild":
            report = measure_rebuild(cluster, URGENT_REPAIR_SHARE * mbit_s * 1e6 / 8)
        else:
            report = measure_second_failure(cluster, arguments.pause)
        print(json.dumps(report | cluster.measure_archiver()))


if __name__ == "__main__":
    main()
