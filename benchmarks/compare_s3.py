"""Runs s3_benchmark against Stripeline and SeaweedFS in turn, and prints one JSON line per run.

    PYTHONPATH=tests taskset -c 0-7 python3 benchmarks/compare_s3.py --weed PATH [--rows REGEX]

Each system has 24 storage processes in six racks and three replicas, on loopback and in $TMPDIR.
SeaweedFS does not sync by itself, so `seaweedfs-synced` runs it under `chattr +S`.
"""

import argparse
import contextlib
import json
import math
import os
import random
import re
import subprocess
import tempfile
import urllib.request
from collections.abc import Iterator
from pathlib import Path

from support.cluster import BINARY_DIRECTORY, Cluster, wait_until

SMALL = "--size=4KiB --objects=20000"
LARGE = "--size=1MiB --objects=600"
EMPTY = "--size=0 --objects=100000"
# Name, bucket and arguments. A GET or LIST needs the PUT of its bucket.
ROWS = (
    ("put-4k", "small", f"put {SMALL}"),
    ("put-4k-serial", "serial", "put --size=4KiB --objects=1000 --connections=1"),
    ("get-4k", "small", f"get {SMALL} --requests=60000"),
    ("get-4k-serial", "small", f"get {SMALL} --requests=5000 --connections=1"),
    ("list-4k", "small", f"list {SMALL} --requests=10 --connections=1"),
    ("put-64k", "medium", "put --size=64KiB --objects=10000"),
    ("put-1m", "large", f"put {LARGE}"),
    ("get-1m", "large", f"get {LARGE} --requests=10000"),
    ("get-1m-range", "large", f"get {LARGE} --requests=50000 --range=64KiB"),
    ("put-empty", "empty", f"put {EMPTY} --connections=512"),
    ("get-empty", "empty", f"get {EMPTY} --requests=100000"),
)
SYSTEMS = ("stripeline", "seaweedfs", "seaweedfs-synced")


def get_command(host: str, port: int, access_key: str, secret_key: str) -> list[str]:
    keys = [f"--access-key={access_key}", f"--secret-key={secret_key}"]
    return [str(BINARY_DIRECTORY / "s3_benchmark"), f"--host={host}", f"--port={port}", *keys]


def retry_command(command: list[str]) -> None:
    wait_until(lambda: subprocess.run(command, capture_output=True).returncode == 0, command[-1])


@contextlib.contextmanager
def run_stripeline(directory: Path) -> Iterator[list[str]]:
    cluster = Cluster(directory)
    try:
        cluster.start()
        summary, port = cluster.get_summary(), cluster.get_process("gateway0")["port"]
        yield get_command(cluster.host, port, summary["access_key"], summary["secret_key"])
    finally:
        cluster.stop()


@contextlib.contextmanager
def run_seaweedfs(directory: Path, weed: Path) -> Iterator[list[str]]:
    host = f"127.{random.randint(1, 254)}.{random.randint(0, 255)}.1"
    master = f"-master={host}:9333"
    commands = [
        "master -mdir=. -telemetry=false -defaultReplication=020 -volumeSizeLimitMB=1024",
        f"filer {master} -s3 -s3.port.iceberg=0 -localSocket=filer.sock -s3.localSocket=s3.sock",
        *(
            f"volume {master} -dir=. -max=100 -port={8000 + index} -rack=r{index // 4}"
            for index in range(24)
        ),
    ]
    secret_key = os.urandom(16).hex()
    environment = {
        "AWS_ACCESS_KEY_ID": "benchmark",
        "AWS_SECRET_ACCESS_KEY": secret_key,
        "AWS_EC2_METADATA_DISABLED": "true",
        "HOME": str(directory),
    }
    client = get_command(host, 8333, "benchmark", secret_key)
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with contextlib.ExitStack() as stack:
        for index, command in enumerate(commands):
            (directory / str(index)).mkdir()
            process = subprocess.Popen(
                [weed, "-logtostderr", *command.split(), f"-ip={host}"],
                cwd=directory / str(index),
                env=environment,
                # As `cluster up` does. Linux's autogroups divide CPU time by session.
                start_new_session=True,
                stdout=subprocess.DEVNULL,
                stderr=subprocess.DEVNULL,
            )
            stack.callback(stack.enter_context(process).kill)
        retry_command([*client, "create", "--bucket=probe"])
        status_url = f"http://{host}:9333/dir/status"
        wait_until(lambda: bytes(opener.open(status_url).read()).count(b'"Url"') == 24, "volumes")
        yield client


def measure_rows(system: str, client: list[str], pattern: str, scale: float) -> None:
    for name, bucket, options in ROWS:
        is_put = options.startswith("put")
        is_redundant = system == "seaweedfs-synced" and (not is_put or bucket == "empty")
        if is_redundant or not re.search(pattern, name):
            continue
        command = [*client, f"--bucket={bucket}"]
        if is_put:
            subprocess.check_call([*command, "create"])
            # SeaweedFS creates a bucket's volumes on its first writes, which can fail.
            retry_command([*command, "put", f"--objects={math.ceil(200 * min(scale, 1))}"])
        options = re.sub(
            r"(?<=--objects=)\d+|(?<=--requests=)\d+",
            lambda count: str(math.ceil(int(count[0]) * scale)),
            options,
        )
        result = json.loads(subprocess.check_output([*command, *options.split()]))
        print(json.dumps({"system": system, "row": name} | result), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--weed", type=Path, help="the SeaweedFS executable")
    parser.add_argument("--systems", nargs="+", choices=SYSTEMS, default=SYSTEMS)
    parser.add_argument("--rows", default="", help="a regular expression, such as '4k|1m'")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--scale", type=float, default=1, help="multiplies objects and requests")
    arguments = parser.parse_args()
    if not arguments.weed and set(arguments.systems) != {"stripeline"}:
        parser.error("SeaweedFS needs --weed")
    if not any(re.search(arguments.rows, name) for name, _, _ in ROWS):
        parser.error(f"--rows={arguments.rows} matches no row")
    for system in list(arguments.systems) * arguments.runs:
        with tempfile.TemporaryDirectory() as directory:
            if system == "seaweedfs-synced":
                subprocess.check_call(["chattr", "+S", directory])
            if system == "stripeline":
                servers = run_stripeline(Path(directory))
            else:
                servers = run_seaweedfs(Path(directory), arguments.weed.resolve())
            with servers as client:
                measure_rows(system, client, arguments.rows, arguments.scale)


if __name__ == "__main__":
    main()
