"""Times a viral object, a hot prefix or a mass expiry, on shaped links and emulated disks.

    PYTHONPATH=lab python3 benchmarks/hard_traffic.py viral|prefix|expiry [--scale 1]

Each row is a JSON line. s3_benchmark checks every byte and key, and fails at the first error.
"""

import argparse
import contextlib
import datetime
import json
import math
import os
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

import boto3
import botocore.config
import numpy as np

from stripeline_lab.bulk_transfer import load_dataset
from stripeline_lab.emulated_disk import DISK_PROGRAM_NAME
from stripeline_lab.run import LabRun, RunOptions
from stripeline_lab.sandbox import run_in_sandbox
from stripeline_lab.scenario import load_scenario
from stripeline_lab.units import KIB, MIB

REPOSITORY_DIRECTORY = Path(__file__).resolve().parents[1]
BINARY_DIRECTORY = Path(
    os.environ.get("STRIPELINE_BINARY_DIRECTORY", REPOSITORY_DIRECTORY / "build/bin")
).resolve()
JOB_TIMEOUT_S = 900
MAX_KEYS_PER_DELETE = 1000
BYSTANDER_OBJECT_COUNT = 200
BYSTANDER_OBJECT_SIZE = 16 * KIB
# Name, size, requests, connections. The last one exceeds a gateway's cache.
VIRAL_OBJECTS = (
    ("photo", 64 * KIB, 8000, 128),
    ("video", 32 * MIB, 64, 64),
    ("film", 320 * MIB, 24, 24),
)
EXPIRE_ALL_RULE = {
    "Filter": {},
    "Status": "Enabled",
    "Expiration": {"Date": datetime.datetime(2020, 1, 1)},
}

Row = dict[str, Any]


class TrafficRun(LabRun):
    """The cluster of a lab run, with closed-loop customers."""

    def __init__(self, arguments: argparse.Namespace) -> None:
        directory = arguments.sandbox_directory
        options = RunOptions(
            binary=arguments.binary,
            disk_program=BINARY_DIRECTORY / DISK_PROGRAM_NAME,
            work_directory=directory,
            output_directory=arguments.log_directory or directory,
            strategy="auto",
            storage="tmpfs",
            queue_discipline="fifo",
            is_quick=True,
            has_forecast=False,
            config_overrides=arguments.config,
            omitted_keys=["hot_replica_budget"],
            share_schedule=[],
            lost_target=None,
            job_timeout_s=JOB_TIMEOUT_S,
            settle_timeout_s=0,
        )
        scenario_path = REPOSITORY_DIRECTORY / "scenarios/lab-hard-traffic.toml"
        super().__init__(load_scenario(scenario_path, arguments.set), options)
        self._scale: float = arguments.scale
        self._s3 = boto3.client(
            "s3",
            endpoint_url=self._access.endpoints[0],
            aws_access_key_id=self._access.access_key,
            aws_secret_access_key=self._access.secret_key,
            region_name="us-east-1",
            config=botocore.config.Config(proxies={}),
        )
        self._bystander_objects = [
            os.urandom(BYSTANDER_OBJECT_SIZE)
            for _ in range(self._apply_scale(BYSTANDER_OBJECT_COUNT))
        ]
        self._s3.create_bucket(Bucket="bystander")
        for index, content in enumerate(self._bystander_objects):
            self._s3.put_object(Bucket="bystander", Key=str(index), Body=content)

    def measure_viral_objects(self) -> None:
        objects = [
            (name, self._apply_scale(size), self._apply_scale(request_count), connection_count)
            for name, size, request_count, connection_count in VIRAL_OBJECTS
        ]
        for state in ("archived", "replicated"):
            for name, size, _, _ in objects:
                self._load_bucket(f"{state}-{name}", size, 1)
            if state == "archived":
                load_dataset(self._access, self._dataset)
                self._admin.run_json_command("archive", "set-share", "1")
                self._run_job()
        with self._shape_hardware():
            for state in ("replicated", "archived"):
                for name, size, request_count, connection_count in objects:
                    self._print_row(
                        f"{state} {name}",
                        lambda: self._run_crowd(
                            f"{state}-{name}", size, request_count, connection_count
                        ),
                    )

    def measure_hot_prefix(self) -> None:
        """A queue of keys in one prefix: written, read, listed, and deleted from its start."""
        count = self._apply_scale(200_000)
        objects = ("--size=256", f"--objects={count}")
        self._s3.create_bucket(Bucket="queue")

        def measure_client(operation: str, *arguments: str) -> None:
            self._print_row(
                operation, lambda: self._run_client(operation, "queue", *objects, *arguments)
            )

        def consume_keys() -> Row:
            list_times_s = []
            for first_index in range(0, count, MAX_KEYS_PER_DELETE):
                start_s = time.monotonic()
                page = self._s3.list_objects_v2(Bucket="queue", MaxKeys=1)
                list_times_s.append(time.monotonic() - start_s)
                indexes = range(first_index, min(count, first_index + MAX_KEYS_PER_DELETE))
                keys = [{"Key": f"object-{index:09}"} for index in indexes]
                assert page["Contents"][0]["Key"] == keys[0]["Key"], page
                result = self._s3.delete_objects(
                    Bucket="queue", Delete={"Objects": keys, "Quiet": True}
                )
                assert "Errors" not in result, result
            return summarize_latencies("list", list_times_s)

        def list_empty_prefix() -> Row:
            list_times_s = []
            for _ in range(20):
                start_s = time.monotonic()
                assert self._s3.list_objects_v2(Bucket="queue")["KeyCount"] == 0
                list_times_s.append(time.monotonic() - start_s)
            return summarize_latencies("list", list_times_s)

        with self._shape_hardware():
            measure_client("put", f"--connections={self._apply_scale(1024)}")
            measure_client("get", f"--requests={self._apply_scale(20_000)}", "--connections=64")
            measure_client("list", "--requests=8", "--connections=8")
            self._print_row("list and delete the first keys", consume_keys)
            self._print_row("list the empty prefix", list_empty_prefix)

    def measure_mass_expiry(self) -> None:
        """Times a job alone, beside the expiry of another bucket, and while its own expires."""
        expiring_count = self._apply_scale(300_000)
        self._load_bucket("expiring", 256, expiring_count)
        block_count = self._scenario.data.cold_bytes // MIB
        for bucket in ("alone", "beside", "expired"):
            self._load_bucket(bucket, MIB, block_count)

        def run_job_during_expiry(bucket: str, expiring_bucket: str) -> Row:
            with ThreadPoolExecutor() as pool:
                job = pool.submit(self._run_job, f"--bucket={bucket}")
                time.sleep(3 * self._scale)
                expiry_s = self._expire_bucket(expiring_bucket)
                return job.result() | {"expiry_s": round(expiry_s, 1)}

        with self._shape_hardware():
            self._print_row("job alone", lambda: self._run_job("--bucket=alone"))
            self._print_row(
                "another bucket expires", lambda: run_job_during_expiry("beside", "expiring")
            )
            self._print_row(
                "its bucket expires", lambda: run_job_during_expiry("expired", "expired")
            )
        for bucket in ("alone", "beside"):
            self._run_client("get", bucket, f"--size={MIB}", f"--objects={block_count}", "--zipf=0")

    def _apply_scale(self, count: int) -> int:
        return math.ceil(self._scale * count)

    @contextlib.contextmanager
    def _shape_hardware(self) -> Iterator[None]:
        self._network.add_shapers()
        self._disks.set_delayed(True)
        self._print_row("idle", self._wait_idle)
        yield
        self._disks.set_delayed(False)
        self._network.remove_shapers()

    def _wait_idle(self) -> Row:
        time.sleep(3 * self._scale)
        return {}

    def _run_client(self, operation: str, bucket: str, *arguments: str, gateway: int = 0) -> Row:
        endpoint = urlsplit(self._access.endpoints[gateway])
        output = subprocess.check_output(
            [
                BINARY_DIRECTORY / "s3_benchmark",
                operation,
                f"--host={endpoint.hostname}",
                f"--port={endpoint.port}",
                f"--access-key={self._access.access_key}",
                f"--secret-key={self._access.secret_key}",
                f"--bucket={bucket}",
                *arguments,
            ]
        )
        return dict(json.loads(output))

    def _load_bucket(self, bucket: str, object_size: int, object_count: int) -> None:
        self._s3.create_bucket(Bucket=bucket)
        connections = f"--connections={512 if object_size < MIB else 16}"
        self._run_client(
            "put", bucket, f"--size={object_size}", f"--objects={object_count}", connections
        )

    def _run_crowd(self, bucket: str, size: int, request_count: int, connection_count: int) -> Row:
        """Reads the only object of `bucket` through all gateways."""
        gateway_count = len(self._access.endpoints)
        arguments = (
            f"--size={size}",
            "--objects=1",
            f"--requests={math.ceil(request_count / gateway_count)}",
            f"--connections={connection_count // gateway_count}",
        )
        start_bytes = self._count_uplink_bytes()
        with ThreadPoolExecutor(gateway_count) as pool:
            results = list(
                pool.map(
                    lambda gateway: self._run_client("get", bucket, *arguments, gateway=gateway),
                    range(gateway_count),
                )
            )
        total_bytes = size * sum(result["request_count"] for result in results)
        return {
            "mb_per_s": round(total_bytes / 1e6 / max(result["elapsed_s"] for result in results)),
            "p99_ms": max(result["p99_ms"] for result in results),
            "fetches_per_gateway": round(
                (self._count_uplink_bytes() - start_bytes) / size / gateway_count, 2
            ),
        }

    def _count_uplink_bytes(self) -> int:
        """Returns the bytes that have left all racks, the bystander's and heartbeats included."""
        devices = json.loads(subprocess.check_output(["ip", "-json", "-stats", "link"]))
        racks = {rack.name for rack in self._scenario.racks}
        return sum(entry["stats64"]["tx"]["bytes"] for entry in devices if entry["ifname"] in racks)

    def _run_job(self, *selection: str) -> Row:
        start_s = time.monotonic()
        status = self._admin.run_json_command(
            "archive", "run", "--older-than=0s", *selection, timeout_s=JOB_TIMEOUT_S
        )
        return {
            "job_s": round(time.monotonic() - start_s, 1),
            "archived_blocks": status["archived_blocks"],
            "failed_attempts": status["failed_attempts"],
        }

    def _expire_bucket(self, bucket: str) -> float:
        """Returns the seconds until the bucket is empty."""
        start_s = time.monotonic()
        self._s3.put_bucket_lifecycle_configuration(
            Bucket=bucket, LifecycleConfiguration={"Rules": [EXPIRE_ALL_RULE]}
        )
        while self._s3.list_objects_v2(Bucket=bucket, MaxKeys=1)["KeyCount"] > 0:
            time.sleep(0.5)
        return time.monotonic() - start_s

    def _print_row(self, name: str, measure: Callable[[], Row]) -> None:
        """Runs `measure` while one other customer reads random objects and overwrites one."""
        has_ended = threading.Event()

        def run_bystander() -> Row:
            get_times_s: list[float] = []
            put_times_s: list[float] = []
            generator = np.random.default_rng(1)
            while not has_ended.wait(0.02) or not put_times_s:
                index = generator.integers(len(self._bystander_objects))
                start_s = time.monotonic()
                content = self._s3.get_object(Bucket="bystander", Key=str(index))["Body"].read()
                get_times_s.append(time.monotonic() - start_s)
                assert content == self._bystander_objects[index], f"wrong bytes: {index=}"
                if len(get_times_s) % 10 == 1:
                    start_s = time.monotonic()
                    self._s3.put_object(Bucket="bystander", Key="overwritten", Body=b"x")
                    put_times_s.append(time.monotonic() - start_s)
            return summarize_latencies("other_get", get_times_s) | summarize_latencies(
                "other_put", put_times_s
            )

        start_s = time.monotonic()
        with ThreadPoolExecutor() as pool:
            bystander = pool.submit(run_bystander)
            try:
                row = (
                    {"row": name} | measure() | {"elapsed_s": round(time.monotonic() - start_s, 2)}
                )
            finally:
                has_ended.set()
            print(json.dumps(row | bystander.result()), flush=True)


def summarize_latencies(name: str, times_s: list[float]) -> Row:
    return {
        f"{name}_p{percent}_ms": round(1e3 * float(np.percentile(times_s, percent)), 1)
        for percent in (50, 99)
    }


def main() -> int:
    cases = {
        "viral": TrafficRun.measure_viral_objects,
        "prefix": TrafficRun.measure_hot_prefix,
        "expiry": TrafficRun.measure_mass_expiry,
    }
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("case", choices=cases)
    parser.add_argument("--scale", type=float, default=1, help="multiplies sizes and counts")
    parser.add_argument("--binary", type=Path, default=BINARY_DIRECTORY / "stripeline")
    parser.add_argument("--set", action="append", default=[], help="as for `stripeline-lab run`")
    parser.add_argument("--config", action="append", default=[], help="likewise")
    parser.add_argument("--log-directory", type=Path)
    parser.add_argument("--sandbox-directory", type=Path, help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    if arguments.sandbox_directory is None:
        with tempfile.TemporaryDirectory() as directory:
            return run_in_sandbox([*sys.argv, "--sandbox-directory", directory])
    cases[arguments.case](TrafficRun(arguments))
    return 0


if __name__ == "__main__":
    sys.exit(main())
