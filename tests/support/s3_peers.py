"""Runs the S3 servers that benchmarks/compare_s3.py compares with Stripeline, on loopback.

Each keeps an object through the loss of any two storage processes, as Stripeline does.
"""

import contextlib
import os
import subprocess
import urllib.request
from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path

from support.cluster import reserve_host, wait_until

RACK_COUNT = 4
NODES_PER_RACK = 4
NODE_COUNT = RACK_COUNT * NODES_PER_RACK
ACCESS_KEY = "benchmark"


@dataclass
class S3Server:
    host: str
    port: int
    access_key: str
    secret_key: str
    get_process_groups: Callable[[], dict[int, str]]  # Returns the role of each group ID.


@contextlib.contextmanager
def run_processes(
    directory: Path, commands: Sequence[Sequence[str]], environment: Mapping[str, str]
) -> Iterator[list[int]]:
    """Runs command N in `directory`/N, and yields the process IDs."""
    environment = {"AWS_EC2_METADATA_DISABLED": "true", "HOME": str(directory), **environment}
    with contextlib.ExitStack() as stack:
        process_ids = []
        for index, command in enumerate(commands):
            (directory / str(index)).mkdir()
            process = subprocess.Popen(
                command,
                cwd=directory / str(index),
                env=environment,
                # As `cluster up` does. Linux's autogroups divide CPU time by session.
                start_new_session=True,
                stdout=subprocess.DEVNULL,
                stderr=subprocess.DEVNULL,
            )
            stack.callback(stack.enter_context(process).kill)
            process_ids.append(process.pid)
        yield process_ids


def fetch_text(url: str) -> str | None:
    """Returns None unless the server answers with success."""
    try:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url) as response:
            return bytes(response.read()).decode()
    except OSError:
        return None


@contextlib.contextmanager
def run_seaweedfs(directory: Path, executable: Path) -> Iterator[S3Server]:
    """Three replicas in three racks. The metadata has only one copy, and nothing is synced."""
    with reserve_host() as reservation:
        host = reservation.getsockname()[0]
        master = f"-master={host}:9333"
        arguments = [
            "master -mdir=. -telemetry=false -defaultReplication=020 -volumeSizeLimitMB=1024",
            f"filer {master} -s3 -s3.port.iceberg=0 -localSocket=f.sock -s3.localSocket=s3.sock",
            *(
                f"volume {master} -dir=. -max=100 -port={8000 + index} -rack=r{index % RACK_COUNT}"
                for index in range(NODE_COUNT)
            ),
        ]
        commands = [
            [str(executable), "-logtostderr", *line.split(), f"-ip={host}"] for line in arguments
        ]
        secret_key = os.urandom(16).hex()
        environment = {"AWS_ACCESS_KEY_ID": ACCESS_KEY, "AWS_SECRET_ACCESS_KEY": secret_key}
        with run_processes(directory, commands, environment) as process_ids:
            status_url = f"http://{host}:9333/dir/status"
            wait_until(lambda: (fetch_text(status_url) or "").count('"Url"') == NODE_COUNT, "weed")
            groups = dict(zip(process_ids, ["meta", "gateway", *["node"] * NODE_COUNT]))
            yield S3Server(host, 8333, ACCESS_KEY, secret_key, groups.copy)


@contextlib.contextmanager
def run_minio(directory: Path, executable: Path, host: str) -> Iterator[S3Server]:
    """MinIO has no replicas. Sets of 2 + 2 drives are its smallest that survive two losses."""
    addresses = [f"{host}:{8000 + index}" for index in range(NODE_COUNT)]
    drives = [
        f"http://{address}{directory}/{index}/drive" for index, address in enumerate(addresses)
    ]
    commands = [
        [str(executable), "server", "--quiet", f"--address={address}", *drives]
        for address in addresses
    ]
    secret_key = os.urandom(16).hex()
    environment = {
        "MINIO_ROOT_USER": ACCESS_KEY,
        "MINIO_ROOT_PASSWORD": secret_key,
        "MINIO_ERASURE_SET_DRIVE_COUNT": "4",
        "MINIO_STORAGE_CLASS_STANDARD": "EC:2",
        "MINIO_CI_CD": "on",  # Permits drives that share one file system.
        "MINIO_UPDATE": "off",
        "MINIO_CALLHOME_ENABLE": "off",
        "MINIO_BROWSER": "off",
        "MINIO_SCANNER_SPEED": "slowest",
    }
    with run_processes(directory, commands, environment) as process_ids:
        for address in addresses:
            url = f"http://{address}/minio/health/cluster"
            wait_until(lambda: fetch_text(url) is not None, url)
        groups = dict.fromkeys(process_ids, "node") | {process_ids[0]: "gateway"}
        yield S3Server(host, 8000, ACCESS_KEY, secret_key, groups.copy)
