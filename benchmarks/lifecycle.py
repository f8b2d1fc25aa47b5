"""Times lifecycle rules and undelete, and a customer's requests beside them.

    PYTHONPATH=tests python3 benchmarks/lifecycle.py [--objects 1000000] [--groups 1]

Each phase prints a JSON line. Every undeleted key is checked, and a sample of the bytes.
"""

import argparse
import contextlib
import datetime
import json
import os
import statistics
import subprocess
import tempfile
import threading
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from support.cluster import BINARY_DIRECTORY, Cluster
from support.raw_s3 import RawS3Client

BUCKET = "expiring"
POLL_INTERVAL_S = 0.1
PAST_DATE = {"Date": datetime.datetime(2020, 1, 1)}


def run_s3_benchmark(cluster: Cluster, *arguments: str) -> None:
    port = cluster.get_process("gateway0")["port"]
    command = [str(BINARY_DIRECTORY / "s3_benchmark"), f"--host={cluster.host}", f"--port={port}"]
    subprocess.check_output(
        [*command, f"--bucket={BUCKET}", *arguments], env=cluster.get_environment()
    )


def get_meta_cpu_s(cluster: Cluster) -> float:
    """Returns the sum over all metadata members, without etcd."""
    paths = [Path(f"/proc/{process['pid']}/stat") for process in cluster.list_processes("meta")]
    fields = [path.read_text().rpartition(")")[2].split() for path in paths]
    return sum(int(entry[11]) + int(entry[12]) for entry in fields) / os.sysconf("SC_CLK_TCK")


def measure_phase(cluster: Cluster, name: str, run: Callable[[], object]) -> None:
    """Runs a phase while one customer overwrites and reads an object of another bucket."""
    durations_ms: dict[str, list[float]] = {"PUT": [], "GET": []}
    client = RawS3Client(cluster)
    is_finished = threading.Event()

    def run_customer() -> None:
        while not is_finished.wait(0.002) or not durations_ms["GET"]:
            for method, durations in durations_ms.items():
                start_s = time.monotonic()
                client.send_checked(method, "/customer/key", b"x" * 1000 * (method == "PUT"))
                durations.append(1000 * (time.monotonic() - start_s))

    customer = threading.Thread(target=run_customer)
    customer.start()
    start_s, start_cpu_s = time.monotonic(), get_meta_cpu_s(cluster)
    try:
        run()
    finally:
        is_finished.set()
        customer.join()
    result = {
        "elapsed_s": time.monotonic() - start_s,
        "meta_cpu_s": get_meta_cpu_s(cluster) - start_cpu_s,
    }
    for method, durations in durations_ms.items():
        result[f"{method}_p50_ms"] = statistics.median(durations)
        result[f"{method}_p99_ms"] = sorted(durations)[int(0.99 * len(durations))]
    rounded = {key: round(value, 2) for key, value in result.items()}
    print(json.dumps({"phase": name, **rounded}), flush=True)


def run_phases(cluster: Cluster, object_count: int, idle_s: float) -> None:
    s3 = cluster.create_s3_client()
    s3.create_bucket(Bucket="customer")
    objects = ("--size=256", f"--objects={object_count}")
    run_s3_benchmark(cluster, "create")
    run_s3_benchmark(cluster, "put", *objects, "--connections=256")

    def wait_for(is_done: Callable[[], object]) -> None:
        while not is_done():
            time.sleep(POLL_INTERVAL_S)

    def set_rule(expiration: dict[str, Any]) -> None:
        rule = {"Filter": {}, "Status": "Enabled", "Expiration": expiration}
        s3.put_bucket_lifecycle_configuration(
            Bucket=BUCKET, LifecycleConfiguration={"Rules": [rule]}
        )

    def backfill() -> None:
        set_rule({"Days": 30})
        wait_for(lambda: cluster.run_json("lifecycle", "status")["buckets"][0]["state"] == "active")

    def expire() -> None:
        set_rule(PAST_DATE)
        # A listing would pass the deletion markers of all that has expired.
        wait_for(lambda: cluster.run_json("status")["space"]["object_count"] <= 1)
        s3.delete_bucket_lifecycle(Bucket=BUCKET)

    def undelete() -> None:
        command = [str(BINARY_DIRECTORY / "stripeline"), "undelete", "--json", "--since=1d"]
        output = subprocess.check_output(
            [*command, f"--bucket={BUCKET}"], env=cluster.get_environment()
        )
        assert json.loads(output)["undeleted"]["objects"] == object_count, output

    measure_phase(cluster, "without a rule", lambda: time.sleep(idle_s))
    measure_phase(cluster, "backfill", backfill)
    measure_phase(cluster, "nothing is due", lambda: time.sleep(idle_s))
    cluster.run("retention", "set", "--bucket", BUCKET, "1d")
    measure_phase(cluster, "backfill, expire and retain", expire)
    measure_phase(cluster, "undelete", undelete)
    run_s3_benchmark(cluster, "list", *objects, "--requests=1", "--connections=1")
    run_s3_benchmark(cluster, "get", *objects, f"--requests={min(object_count, 20_000)}")
    cluster.run("retention", "set", "--bucket", BUCKET, "0s")
    measure_phase(cluster, "backfill, expire and release", expire)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--objects", type=int, default=1_000_000)
    parser.add_argument("--groups", type=int, default=1)
    parser.add_argument("--idle-s", type=float, default=10)
    arguments = parser.parse_args()
    with contextlib.ExitStack() as cleanup:
        directory = Path(cleanup.enter_context(tempfile.TemporaryDirectory()))
        cluster = Cluster(directory / "c", nodes_per_rack=1, meta_group_count=arguments.groups)
        cleanup.callback(cluster.stop)
        cluster.start()
        run_phases(cluster, arguments.objects, arguments.idle_s)


if __name__ == "__main__":
    main()
