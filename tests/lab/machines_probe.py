"""Runs inside a sandbox: the `machine` steps, with a network namespace for each machine.

machines_probe.py BINARY_DIRECTORY SCENARIO DIRECTORY
"""

import subprocess
import sys
import time
from collections.abc import Iterable
from pathlib import Path

from stripeline_lab.linux import run_command
from stripeline_lab.network import Network
from stripeline_lab.scenario import load_scenario
from stripeline_lab.topology import CORE_SUBNET, Host

READ_PERIOD_S = 1.5


def main(binary_directory: Path, scenario_path: Path, directory: Path) -> None:
    rack_count = len(load_scenario(scenario_path).racks)
    hosts = [
        Host(f"machine{index}", "node", f"{CORE_SUBNET}.{index + 1}", None)
        for index in range(rack_count + 1)
    ]
    network = Network([], hosts, "fifo")
    addresses = [host.address for host in hosts]
    lab, product = str(binary_directory / "stripeline-lab"), str(binary_directory / "stripeline")
    output_directory = directory
    topology, cluster = directory / "topology.toml", directory / "cluster"
    topology.write_text(
        run_command(
            [lab, "topology", str(scenario_path), f"--data-directory={directory / 'data'}"]
            + ["--node-hosts", *addresses[1:], "--gateway-hosts", *addresses[:3]]
            + ["--meta-hosts", *addresses[:5], "--archiver-hosts", addresses[0]]
        )
    )
    run_command([product, "init", f"--topology={topology}", f"--dir={cluster}"])

    def start_step(
        step: str, machines: Iterable[Host], *options: str
    ) -> list[subprocess.Popen[bytes]]:
        processes = []
        for host in machines:
            command = [lab, "machine", step, str(scenario_path), f"--host={host.address}"]
            command += [
                f"--cluster={cluster / 'cluster.json'}",
                f"--output={output_directory / host.name}",
                *options,
            ]
            with network.namespaces[host.name].enter():
                processes.append(subprocess.Popen(command))
        return processes

    def wait_for_success(processes: list[subprocess.Popen[bytes]]) -> None:
        assert [process.wait() for process in processes] == [0] * len(processes)

    for host in hosts:
        with network.namespaces[host.name].enter():
            arguments = [f"--dir={cluster}", f"--host={host.address}", "--timeout=0s"]
            run_command([product, "cluster", "up", *arguments])

    start_option = f"--start-time={time.time()}"

    def record_step(step: str, host: Host, *options: str) -> None:
        recorders = start_step("record", hosts, start_option)
        while not all((output_directory / item.name / "machine.json").exists() for item in hosts):
            assert all(recorder.poll() is None for recorder in recorders)
            time.sleep(0.1)
        time.sleep(READ_PERIOD_S)
        wait_for_success(start_step(step, [host], *options))
        for recorder in recorders:
            recorder.terminate()
        wait_for_success(recorders)

    wait_for_success(start_step("load", hosts))
    record_step("archive", hosts[0], start_option)
    wait_for_success(start_step("inspect", hosts))
    output_directory = directory / "rebuild"
    record_step("lose", hosts[2], "--target=r1n0")


if __name__ == "__main__":
    main(*map(Path, sys.argv[1:]))
