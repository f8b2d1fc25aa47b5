"""Runs a job beside customers, gateways and a rack's rebuild, and prints one JSON object.

    PYTHONPATH=tests python3 benchmarks/headroom.py DIRECTORY [--nodes 10000] [--meta-groups 4]

The archiver and the metas are real. The nodes are stubs, the gateways only follow the node table,
and the customers only call the metadata. The archiver needs three descriptors for each node.
DIRECTORY must not exist, and is kept for its logs.
"""

import argparse
import collections
import contextlib
import json
import os
import resource
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from rack_loss import NODES_PER_RACK, StubCluster
from support.cluster import wait_until

GATEWAYS_PER_PROCESS = 75
BLOCK_BYTES = 64 << 20


@contextlib.contextmanager
def run_gateways(cluster: StubCluster, gateway_count: int) -> Iterator[None]:
    with contextlib.ExitStack() as stack:
        for first in range(0, gateway_count, GATEWAYS_PER_PROCESS):
            count = min(GATEWAYS_PER_PROCESS, gateway_count - first)
            command = [*cluster.program, "gateways", f"--count={count}"]
            process = stack.enter_context(subprocess.Popen(command, stdout=subprocess.PIPE))
            stack.callback(process.kill)
            assert process.stdout and process.stdout.readline(), "the gateways have exited"
        yield


def read_thread_times(cluster: StubCluster) -> collections.Counter[tuple[str, int]]:
    """Returns CPU nanoseconds by process name and thread ID; 0 stands for the main thread."""
    times: collections.Counter[tuple[str, int]] = collections.Counter()
    for name, pid in cluster.list_process_ids().items():
        for thread in Path(f"/proc/{pid}/task").iterdir():
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                thread_id = 0 if thread.name == str(pid) else int(thread.name)
                times[name, thread_id] = int((thread / "schedstat").read_text().split()[0])
    return times


def count_rebuilt_pieces(cluster: StubCluster) -> float:
    return cluster.get_metric("repair_written_bytes_total") / BLOCK_BYTES


def measure_job(cluster: StubCluster, arguments: argparse.Namespace) -> dict[str, Any]:
    if arguments.stripes > 0:
        cluster.kill_stubs(NODES_PER_RACK)
        wait_until(lambda: count_rebuilt_pieces(cluster) > 0, "the first repair")
    start_count = count_rebuilt_pieces(cluster)
    start_times, start_time = read_thread_times(cluster), time.monotonic()
    names = ("seconds", "writes_per_s", "lookups_per_s")
    options = [f"--{name.replace('_', '-')}={getattr(arguments, name)}" for name in names]
    command = [*cluster.program, "job", "--without-stubs", "--settle-seconds=0", *options]
    report: dict[str, Any] = json.loads(subprocess.check_output(command))
    elapsed_s = time.monotonic() - start_time
    times = read_thread_times(cluster) - start_times
    archiver = [time_ns for (name, _), time_ns in times.items() if name == "archiver0"]
    metas = {key: time_ns for key, time_ns in times.items() if key[0] != "archiver0"}
    rebuilt_count = count_rebuilt_pieces(cluster) - start_count
    return report | {
        "rebuilt_pieces_per_s": round(rebuilt_count / elapsed_s),
        "archiver_loop_ms_per_stripe": round(times["archiver0", 0] / 1e6 / report["stripes"], 2),
        "archiver_thread_cores": [
            round(time_ns / 1e9 / elapsed_s, 2) for time_ns in sorted(archiver, reverse=True)[:8]
        ],
        "meta_cores": round(sum(metas.values()) / 1e9 / elapsed_s, 1),
        "busiest_meta_thread_cores": round(max(metas.values()) / 1e9 / elapsed_s, 2),
        "load_average": round(os.getloadavg()[0]),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--nodes", type=int, default=10_000)
    parser.add_argument("--gateways", type=int, default=300)
    parser.add_argument("--meta-groups", type=int, default=4)
    parser.add_argument("--uplink-mbit-s", type=float, default=40_000)
    parser.add_argument("--blocks", type=int, default=1_000_000, help="a multiple of 100")
    parser.add_argument("--stripes", type=int, default=40_000, help="to rebuild; 0 loses no rack")
    parser.add_argument("--seconds", type=float, default=120)
    parser.add_argument("--writes-per-s", type=float, default=1000)
    parser.add_argument("--lookups-per-s", type=float, default=2000)
    parser.set_defaults(measurement="job", layout="3+3+3+3+2", slow_racks=0)
    arguments = parser.parse_args()
    _, descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    cluster = StubCluster(arguments, arguments.meta_groups)
    with cluster.run_processes(), run_gateways(cluster, arguments.gateways):
        print(json.dumps(measure_job(cluster, arguments)))


if __name__ == "__main__":
    main()
