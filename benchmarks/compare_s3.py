"""Runs s3_benchmark against Stripeline, SeaweedFS and MinIO in turn, and prints JSON lines.

    PYTHONPATH=tests python3 benchmarks/compare_s3.py --weed PATH --minio PATH [--rows REGEX]

Each system has 16 storage processes, on loopback and in $TMPDIR, and survives the loss of two.
SeaweedFS does not sync by itself, so `seaweedfs-synced` runs it under `chattr +S`. A row's
`cpu_us` is the CPU time of all server processes per request. In `stripeline-lifecycle`, each object
matches a transition and an expiration.

Stripeline's GETs are repeated in three more states: `archived`; `degraded`, with one node down; and
`decoded`, where every read is of a piece on that node.
"""

import argparse
import collections
import contextlib
import json
import math
import os
import re
import subprocess
import tempfile
import time
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path

from support.cluster import BINARY_DIRECTORY, Cluster, wait_until
from support.s3_peers import NODES_PER_RACK, RACK_COUNT, S3Server, run_minio, run_seaweedfs

SYSTEMS = (
    "stripeline",
    "stripeline-https",
    "stripeline-lifecycle",
    "seaweedfs",
    "seaweedfs-synced",
    "minio",
)
STATES = ("put", "get", "archived", "degraded", "decoded")
# Without the cache, every GET reaches the nodes. Without compaction, extents name their blocks.
SETTINGS = """
[archive]
link_share = 1.0
[maintenance]
scrub_rate = "1KiB/s"
compaction_interval = "24h"
[gateway]
cache_memory = 0
"""
LIFECYCLE_RULE = {
    "Filter": {},
    "Status": "Enabled",
    "Transitions": [{"Days": 30, "StorageClass": "STANDARD_IA"}],
    "Expiration": {"Days": 365},
}


@dataclass(frozen=True)
class Workload:
    name: str
    object_size: int
    object_count: int
    get_count: int
    connection_count: int = 32


WORKLOADS = (
    Workload("4k", 4 << 10, 20_000, 60_000),
    Workload("4k-serial", 4 << 10, 1000, 3000, connection_count=1),
    Workload("4k-parallel", 4 << 10, 60_000, 150_000, connection_count=512),
    Workload("256k", 256 << 10, 4000, 20_000),
    Workload("4m", 4 << 20, 300, 2000),
    Workload("stream", 512 << 20, 2, 4, connection_count=1),
)


def select_workloads(row_pattern: str, states: Sequence[str], scale: float) -> list[Workload]:
    """Returns the scaled workloads whose row in one of `states` matches `row_pattern`."""
    return [
        Workload(
            workload.name,
            min(workload.object_size, math.ceil(scale * (512 << 20))),
            math.ceil(workload.object_count * scale),
            math.ceil(workload.get_count * scale),
            workload.connection_count,
        )
        for workload in WORKLOADS
        if any(re.search(row_pattern, f"{state}-{workload.name}") for state in states)
    ]


def read_cpu_us(server: S3Server) -> collections.Counter[str]:
    """Returns the CPU time of the running processes in microseconds, by role."""
    roles = server.get_process_groups()
    totals: collections.Counter[str] = collections.Counter()
    for path in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            process_id = int(path.name)
            if role := roles.get(os.getpgid(process_id)):
                clock_id = (~process_id << 3) | 2  # As clock_getcpuclockid returns it.
                totals[role] += time.clock_gettime_ns(clock_id) // 1000
    return totals


@dataclass
class Benchmark:
    system: str
    server: S3Server
    row_pattern: str
    scale: float

    def get_command(self, workload: Workload, *arguments: str) -> list[str]:
        return [
            str(BINARY_DIRECTORY / "s3_benchmark"),
            *(["--https"] if self.system.endswith("https") else []),
            f"--host={self.server.host}",
            f"--port={self.server.port}",
            f"--access-key={self.server.access_key}",
            f"--secret-key={self.server.secret_key}",
            f"--bucket=bucket-{workload.name}",
            f"--connections={workload.connection_count}",
            *arguments,
        ]

    def list_workloads(self, *states: str) -> list[Workload]:
        return select_workloads(self.row_pattern, states, self.scale)

    def measure_row(self, state: str, workload: Workload, *arguments: str) -> None:
        before = read_cpu_us(self.server)
        result = json.loads(subprocess.check_output(self.get_command(workload, *arguments)))
        used_us = read_cpu_us(self.server) - before
        request_count = result["request_count"]
        row = {"system": self.system, "row": f"{state}-{workload.name}"} | result
        row["cpu_us"] = round(used_us.total() / request_count)
        row["cpu_us_by_role"] = {role: round(us / request_count) for role, us in used_us.items()}
        print(json.dumps(row), flush=True)

    def measure_gets(self, state: str, workload: Workload) -> None:
        objects = (f"--size={workload.object_size}", f"--objects={workload.object_count}")
        self.measure_row(state, workload, "get", *objects, f"--requests={workload.get_count}")

    def set_lifecycle_rules(self, cluster: Cluster) -> None:
        client = cluster.create_s3_client()
        for workload in self.list_workloads(*STATES):
            bucket = f"bucket-{workload.name}"
            client.create_bucket(Bucket=bucket)
            client.put_bucket_lifecycle_configuration(
                Bucket=bucket, LifecycleConfiguration={"Rules": [LIFECYCLE_RULE]}
            )

    def measure_replicated(self) -> None:
        for workload in self.list_workloads(*STATES):
            # SeaweedFS creates a bucket's volumes on its first writes, which can fail.
            for arguments in (["create"], ["put", f"--objects={min(200, workload.object_count)}"]):
                command = self.get_command(workload, *arguments)
                wait_until(
                    lambda: subprocess.run(command, capture_output=True).returncode == 0,
                    arguments[0],
                )
            objects = (f"--size={workload.object_size}", f"--objects={workload.object_count}")
            self.measure_row("put", workload, "put", *objects)
            if workload in self.list_workloads("get"):
                self.measure_gets("get", workload)

    def measure_archived(self, cluster: Cluster) -> None:
        if not self.list_workloads("archived", "degraded", "decoded"):
            return
        cluster.run("archive", "run", "--older-than=0s")
        for workload in self.list_workloads("archived"):
            self.measure_gets("archived", workload)
        records = list(map(json.loads, cluster.run("block", "list", "--json").stdout.splitlines()))
        blocks = {record["id"]: record for record in records if record["type"] == "block"}
        for workload in self.list_workloads("degraded", "decoded"):
            first_key = (f"bucket-{workload.name}", "object-000000000")
            extent = next(
                record["extents"][0]
                for record in records
                if record["type"] == "object" and (record["bucket"], record["key"]) == first_key
            )
            copies = blocks[extent["block"]]["copies"]
            cluster.stop(copies[0]["node"])
            if workload in self.list_workloads("degraded"):
                self.measure_gets("degraded", workload)
            # A block that no stripe has taken keeps its replicas.
            if workload in self.list_workloads("decoded") and len(copies) == 1:
                length = extent["length"]
                count = math.ceil(workload.get_count * workload.object_size / length / 4)
                first_extent = (f"--size={length}", f"--range={length}", "--objects=1")
                self.measure_row("decoded", workload, "get", *first_extent, f"--requests={count}")
            cluster.start(copies[0]["node"])


@contextlib.contextmanager
def run_stripeline(
    directory: Path, is_https: bool, pack_objects: bool = True
) -> Iterator[tuple[Cluster, S3Server]]:
    cluster = Cluster(
        directory,
        rack_count=RACK_COUNT,
        nodes_per_rack=NODES_PER_RACK,
        node_link="25Gbit/s",
        uplink="100Gbit/s",
        pack_objects=pack_objects,
        settings=f"{SETTINGS}plain_http = {json.dumps(not is_https)}",
    )

    def get_process_groups() -> dict[int, str]:
        return {
            entry["pid"]: entry["role"] for entry in cluster.list_processes() if entry.get("pid")
        }

    try:
        cluster.start()
        summary, port = cluster.get_summary(), cluster.get_process("gateway0")["port"]
        keys = (summary["access_key"], summary["secret_key"])
        yield cluster, S3Server(cluster.host, port, *keys, get_process_groups)
    finally:
        cluster.stop()


def measure_system(system: str, directory: Path, arguments: argparse.Namespace) -> None:
    if system.startswith("stripeline"):
        with run_stripeline(directory, system.endswith("https")) as (cluster, server):
            benchmark = Benchmark(system, server, arguments.rows, arguments.scale)
            if system.endswith("lifecycle"):
                benchmark.set_lifecycle_rules(cluster)
            benchmark.measure_replicated()
            benchmark.measure_archived(cluster)
        return
    if system == "seaweedfs-synced":
        subprocess.check_call(["chattr", "+S", directory])
    if system == "minio":
        peer = run_minio(directory, arguments.minio.resolve(), arguments.minio_host)
    else:
        peer = run_seaweedfs(directory, arguments.weed.resolve())
    with peer as server:
        Benchmark(system, server, arguments.rows, arguments.scale).measure_replicated()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--weed", type=Path, help="the SeaweedFS executable")
    parser.add_argument("--minio", type=Path, help="the MinIO executable")
    parser.add_argument(
        "--minio-host",
        default="127.0.0.1",
        help="in a container MinIO refuses 127.0.0.0/8: run under `unshare -n`, add another "
        "address to the loopback interface and pass it here",
    )
    parser.add_argument(
        "--systems", nargs="+", choices=SYSTEMS, default=("stripeline", "seaweedfs", "minio")
    )
    parser.add_argument("--rows", default="", help="a regular expression, such as 'put|get-4m'")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--scale", type=float, default=1, help="multiplies objects and requests")
    arguments = parser.parse_args()
    if not arguments.weed and any(name.startswith("seaweedfs") for name in arguments.systems):
        parser.error("SeaweedFS needs --weed")
    if not arguments.minio and "minio" in arguments.systems:
        parser.error("MinIO needs --minio")
    if not select_workloads(arguments.rows, STATES, arguments.scale):
        parser.error(f"--rows={arguments.rows} matches no row")
    for system in list(arguments.systems) * arguments.runs:
        with tempfile.TemporaryDirectory() as directory:
            measure_system(system, Path(directory), arguments)


if __name__ == "__main__":
    main()
