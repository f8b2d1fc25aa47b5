"""Measures the metadata store with many blocks and objects.

    PYTHONPATH=tests python3 benchmarks/metadata_scale.py --records 1000000 --objects 32000000 \\
        --directory DIRECTORY

One replica is given compacted tables, and the others hard links to them. A second copy is
written by the member that catches up, in `--catch-up-directory` if given. A copy takes about
400 bytes per block and 86 per object. The directories are deleted at the end; `--step load` keeps
the first for a later `--step measure`.
"""

import argparse
import contextlib
import json
import os
import shutil
import subprocess
import time
from collections.abc import Callable, Sequence
from pathlib import Path

from support.cluster import Cluster
from support.metalog_cluster import VOTERS, MetalogCluster

READ_REPLICAS = ("meta5", "meta6", "meta7")
SETTINGS = '[meta]\nlog_retention = "64MiB"\n'
CLIENT_PROCESSES_PER_REPLICA = 2


def print_result(name: str, value: object) -> None:
    print(f"{name}: {value}", flush=True)


def report_duration(name: str, action: Callable[[], object]) -> None:
    start_time = time.monotonic()
    action()
    print_result(f"{name}_s", round(time.monotonic() - start_time, 2))


def clone_replica(metas: MetalogCluster, source: str, targets: Sequence[str]) -> None:
    def copy_file(source_path: str, target_path: str) -> None:
        if source_path.endswith(".sst"):
            os.link(source_path, target_path)
        else:
            shutil.copy(source_path, target_path)

    for target in targets:
        shutil.rmtree(metas.get_directory(target), ignore_errors=True)
        shutil.copytree(
            metas.get_directory(source),
            metas.get_directory(target),
            copy_function=copy_file,
            ignore=shutil.ignore_patterns("etcd"),
        )
        record = metas.get_directory(target) / "MEMBER"  # The names have one length.
        fields = bytearray(record.read_bytes())
        del fields[2:7]  # The optional checksum.
        record.write_bytes(fields.replace(source.encode(), target.encode()))


def format_counts(arguments: argparse.Namespace) -> list[str]:
    return [f"--records={arguments.records}", f"--objects={arguments.objects}"]


def load_records(metas: MetalogCluster, arguments: argparse.Namespace) -> None:
    metas.start(*VOTERS)
    # The load bypasses the log. A log beyond its retention makes an emptied member copy the tables.
    writer = metas.find_writer()
    for _ in range(250):
        assert metas.request(writer, "/append/~filler/" + "x" * 3000)[0] == 200
    metas.kill()
    command = [*metas.get_command(VOTERS[0]), "load", *format_counts(arguments)]
    report_duration("load", lambda: subprocess.run(command, check=True))
    tables = metas.get_directory(VOTERS[0]).glob("database-*/*.sst")
    table_bytes = sum(path.stat().st_size for path in tables)
    print_result("table_bytes", table_bytes)
    if arguments.objects:
        print_result("table_bytes_per_object", round(table_bytes / arguments.objects, 1))
    clone_replica(metas, VOTERS[0], VOTERS[1:] + READ_REPLICAS)


def measure_lookups(
    metas: MetalogCluster,
    names: Sequence[str],
    arguments: argparse.Namespace,
    query: str,
    records_per_request: int = 1,
) -> None:
    options = [
        *format_counts(arguments),
        f"--query={query}",
        f"--records-per-request={records_per_request}",
        f"--clients={8 if query == 'listing' else 512}",
    ]
    clients = [
        subprocess.Popen(
            [*metas.get_command(name), "lookup", f"--seconds={arguments.seconds}", *options],
            stdout=subprocess.PIPE,
        )
        for name in list(names) * CLIENT_PROCESSES_PER_REPLICA
    ]
    results = [json.loads(client.communicate()[0]) for client in clients]
    print_result(
        f"query={query} replicas={len(names)} records_per_request={records_per_request}",
        {
            "records_per_s": records_per_request * sum(result["per_s"] for result in results),
            "p99_ms": max(result["p99_ms"] for result in results),
        },
    )


def evict_tables(metas: MetalogCluster, name: str) -> None:
    """Drops the replica's tables from the page cache."""
    for path in metas.get_directory(name).glob("database-*/*.sst"):
        with contextlib.suppress(FileNotFoundError), path.open("rb") as table:
            os.posix_fadvise(table.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    print_result("page_cache", "evicted")


def measure_meta_role(metas: MetalogCluster, arguments: argparse.Namespace) -> None:
    """Runs the product's own `meta` processes."""
    cluster = metas.cluster
    names = VOTERS + READ_REPLICAS
    query = "object" if arguments.objects else "blocks"
    report_duration("first_start", lambda: cluster.start(*names))
    for count in (1, 2, 4, 8):
        measure_lookups(metas, names[-count:], arguments, query)
    measure_lookups(metas, names[-1:], arguments, "blocks", 16)
    if arguments.objects:
        measure_lookups(metas, names[-1:], arguments, "listing", 1000)
    cluster.stop(*READ_REPLICAS)
    metas.wipe(*READ_REPLICAS)

    cluster.stop(*VOTERS)
    report_duration("cluster_restart", lambda: cluster.start(*VOTERS))
    cluster.stop(VOTERS[-1])
    report_duration("member_restart", lambda: cluster.start(VOTERS[-1]))
    cluster.stop(VOTERS[-1])
    metas.wipe(VOTERS[-1])
    if arguments.catch_up_directory:
        metas.get_directory(VOTERS[-1]).symlink_to(arguments.catch_up_directory.resolve())
    report_duration("emptied_member_catch_up", lambda: start_without_timeout(metas, VOTERS[-1]))
    measure_lookups(metas, VOTERS[-1:], arguments, query)
    evict_tables(metas, VOTERS[-1])
    measure_lookups(metas, VOTERS[-1:], arguments, query)
    cluster.stop()
    if arguments.catch_up_directory:
        metas.get_directory(VOTERS[-1]).unlink()


def start_without_timeout(metas: MetalogCluster, name: str) -> None:
    metas.cluster.start(name, wait=False)
    while not metas.get_metric(name, "ready"):
        time.sleep(0.1)


def measure_commits(metas: MetalogCluster, arguments: argparse.Namespace) -> None:
    clone_replica(metas, VOTERS[0], VOTERS[1:])
    metas.start(*VOTERS)
    writer = metas.find_writer()
    for client_count, record_count in ((1, 1), (64, 15), (256, 15), (1024, 1)):
        path = f"/commit/{client_count}/{arguments.seconds}/{record_count}"
        name = f"commits clients={client_count} records_per_transaction={record_count}"
        status, result = metas.request(writer, path, timeout_s=60)
        assert status == 200, f"{name}: {status=} {result}"
        print_result(name, result)
    metas.kill(writer)
    report_duration("writer_failover", lambda: metas.put("failover"))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--records", type=int, required=True, help="block records")
    parser.add_argument("--objects", type=int, default=0)
    parser.add_argument("--seconds", type=float, default=5, help="of each measurement")
    parser.add_argument("--catch-up-directory", type=Path, help="must not exist")
    parser.add_argument("--directory", type=Path, required=True, help="must not exist")
    parser.add_argument("--step", choices=("load", "measure"), help="the default is both")
    arguments = parser.parse_args()
    if arguments.step != "measure":
        arguments.directory.mkdir(parents=True)
    if arguments.step != "load" and arguments.catch_up_directory:
        arguments.catch_up_directory.mkdir(parents=True)
    cluster = Cluster(arguments.directory, read_replica_count=len(READ_REPLICAS), settings=SETTINGS)
    try:
        with MetalogCluster(cluster) as metas:
            if arguments.step != "measure":
                load_records(metas, arguments)
            if arguments.step != "load":
                measure_meta_role(metas, arguments)
                measure_commits(metas, arguments)
    finally:
        cluster.stop()
        if arguments.step != "load":
            shutil.rmtree(arguments.directory)
            if arguments.catch_up_directory:
                shutil.rmtree(arguments.catch_up_directory)


if __name__ == "__main__":
    main()
