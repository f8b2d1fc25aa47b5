"""A real multi-process cluster on a loopback address of its own."""

import errno
import json
import os
import random
import signal
import socket
import subprocess
import time
from collections.abc import Callable, Iterable, Mapping
from pathlib import Path
from typing import Any, TypeVar

import boto3
import botocore.config

REPOSITORY_DIRECTORY = Path(__file__).resolve().parents[2]
BINARY_DIRECTORY = Path(
    os.environ.get("STRIPELINE_BINARY_DIRECTORY", REPOSITORY_DIRECTORY / "build/bin")
).resolve()
STRIPELINE = BINARY_DIRECTORY / "stripeline"
# Timeouts only end a test that hangs; they are generous enough for two cores and sanitizers.
DEFAULT_TIMEOUT_S = 240.0
# Runs a test that was written for one metadata group on several.
DEFAULT_META_GROUP_COUNT = int(os.environ.get("STRIPELINE_TEST_META_GROUPS", 1))
RESERVATION_PORT = 5000  # Below the ports of a cluster.
GROUP_FIRST_PORT = 32000  # Of the metadata groups after the root, which keep their ports.
CRASH_MARKERS = ("Sanitizer", "runtime error:", "check failed:", "terminate called")

Result = TypeVar("Result")


def wait_until(
    get_result: Callable[[], Result | None], description: str, timeout_s: float = DEFAULT_TIMEOUT_S
) -> Result:
    """Polls `get_result` until it returns a true value, and returns that value."""
    deadline = time.monotonic() + timeout_s
    while not (result := get_result()):
        assert time.monotonic() < deadline, f"timeout after {timeout_s} s: {description}"
        time.sleep(0.1)
    return result


def run_stripeline(
    *arguments: object, check: bool = True, environment: dict[str, str] | None = None
) -> subprocess.CompletedProcess[str]:
    """Runs the binary. With `check`, a non-zero exit status fails the test."""
    result = subprocess.run(
        [STRIPELINE, *map(str, arguments)],
        capture_output=True,
        text=True,
        timeout=2 * DEFAULT_TIMEOUT_S,
        env=environment,
    )
    assert not check or result.returncode == 0, f"stripeline {arguments}: {result.stderr}"
    return result


def list_group_voters(group: int) -> list[str]:
    """Returns the process names of the voters of a metadata group; 0 is the root."""
    return [f"g{group}meta{index}" if group > 0 else f"meta{index}" for index in range(5)]


def create_topology(
    host: str,
    rack_count: int = 6,
    nodes_per_rack: int = 4,
    node_link: str = "10Gbit/s",
    uplink: str = "10Gbit/s",
    settings: str = "",
    node_settings: str = "",
    read_replica_count: int = 0,
    uplink_overrides: Mapping[str, str] | None = None,
    node_disks: Mapping[str, Iterable[Path]] | None = None,
    pack_objects: bool = True,
    meta_group_count: int = DEFAULT_META_GROUP_COUNT,
) -> str:
    """Returns a topology file.

    `settings` holds whole tables, such as [cluster]. `node_settings` is added to every node.
    `uplink_overrides` replaces `uplink` for the racks that it names. The nodes in `node_disks` have
    those disks instead of a directory in the cluster's.
    Without `pack_objects` each object is one block. With it, that holds for an object of 64 KiB
    while the cluster stores under 16 MiB, and for one of 128 KiB under 32 MiB.
    """
    if not pack_objects:
        settings = settings if "[cluster]" in settings else f"{settings}\n[cluster]"
        settings = settings.replace("[cluster]", "[cluster]\npack_objects = false")
    tables = [settings]
    ports = iter(range(7000, GROUP_FIRST_PORT, 4))

    def add_process(role: str, name: str, keys: str = "") -> None:
        tables.append(
            f'[[{role}s]]\nname = "{name}"\nhost = "{host}"\nport = {next(ports)}\n{keys}'
        )

    add_process("gateway", "gateway0")
    for index in range(2):
        add_process("archiver", f"archiver{index}")
    for index in range(5 + read_replica_count):
        add_process("meta", f"meta{index}", "voter = false" if index >= 5 else "")
    for rack in range(rack_count):
        rack_uplink = (uplink_overrides or {}).get(f"r{rack}", uplink)
        tables.append(f'[[racks]]\nname = "r{rack}"\nuplink = "{rack_uplink}"')
        for index in range(nodes_per_rack):
            keys = f'rack = "r{rack}"\nlink = "{node_link}"\n{node_settings}'
            if disks := (node_disks or {}).get(f"r{rack}n{index}"):
                keys += f"\ndisks = {json.dumps(list(map(str, disks)))}"
            add_process("node", f"r{rack}n{index}", keys)
    ports = iter(range(GROUP_FIRST_PORT, 32700, 4))
    for group in range(1, meta_group_count):
        for name in list_group_voters(group):
            add_process("meta", name, f"group = {group}")
    return "\n".join(tables) + "\n"


def reserve_host() -> socket.socket:
    """Returns a socket on a loopback address that no other cluster gets while it is open."""
    generator = random.SystemRandom()
    while True:
        host = f"127.{generator.randint(1, 254)}.{generator.randint(0, 255)}.1"
        try:
            return socket.create_server((host, RESERVATION_PORT))
        except OSError as error:
            if error.errno != errno.EADDRINUSE:
                raise


class Cluster:
    """Processes are named gateway0, archiver0-1, meta0-4, g1meta0-4 and r0n0, r0n1, ..."""

    def __init__(self, directory: Path, **topology: Any) -> None:
        """Runs `stripeline init`; `topology` holds the arguments of create_topology."""
        self._host_reservation = reserve_host()
        self.host: str = self._host_reservation.getsockname()[0]
        self.directory = directory
        self.config_path = directory / "stripeline.toml"
        directory.mkdir(parents=True, exist_ok=True)
        self.initialize(**topology)

    def initialize(self, **topology: Any) -> None:
        """Writes or rewrites the configuration, for example with more racks."""
        topology_path = self.directory / "topology.toml"
        topology_path.write_text(create_topology(self.host, **topology))
        run_stripeline("init", "--topology", topology_path, "--dir", self.directory)

    def get_summary(self) -> dict[str, Any]:
        """Returns cluster.json."""
        summary: dict[str, Any] = json.loads((self.directory / "cluster.json").read_text())
        return summary

    def list_processes(self, role: str | None = None) -> list[dict[str, Any]]:
        return [entry for entry in self.get_summary()["processes"] if role in (None, entry["role"])]

    def get_process(self, name: str) -> dict[str, Any]:
        return next(entry for entry in self.list_processes() if entry["name"] == name)

    def get_environment(self) -> dict[str, str]:
        """Returns an environment in which the CLI and S3 clients reach this cluster only."""
        summary = self.get_summary()
        inherited = {
            name: value
            for name, value in os.environ.items()
            if not name.startswith("AWS_") and not name.lower().endswith("_proxy")
        }
        return inherited | {
            "STRIPELINE_CONFIG": str(self.config_path),
            "AWS_ACCESS_KEY_ID": summary["access_key"],
            "AWS_SECRET_ACCESS_KEY": summary["secret_key"],
            "AWS_DEFAULT_REGION": "us-east-1",
            "AWS_EC2_METADATA_DISABLED": "true",
        }

    def run(self, *arguments: object, check: bool = True) -> subprocess.CompletedProcess[str]:
        """Runs a client command against this cluster."""
        return run_stripeline(*arguments, check=check, environment=self.get_environment())

    def run_json(self, *arguments: object) -> Any:
        """Runs a client command with --json and returns its last line of output, parsed."""
        return json.loads(self.run(*arguments, "--json").stdout.splitlines()[-1])

    def start(self, *names: str, wait: bool = True) -> None:
        """Starts `names`, or every stopped process. With `wait`, returns when they are healthy."""
        timeout_s = DEFAULT_TIMEOUT_S if wait else 0
        self._control("up", names, "--timeout", f"{timeout_s}s")

    def stop(self, *names: str) -> None:
        """Kills `names`, or every process, with SIGKILL."""
        self._control("down", names)

    def pause(self, *names: str) -> None:
        self._send_signal(names, signal.SIGSTOP)

    def resume(self, *names: str) -> None:
        self._send_signal(names, signal.SIGCONT)

    def read_log(self, name: str) -> str:
        return (self.directory / "logs" / f"{name}.log").read_text(errors="replace")

    def list_crashes(self) -> list[str]:
        """Returns the log lines that show a failed assertion or a sanitizer report."""
        return [
            f"{path}: {line}"
            for path in self.directory.glob("logs/*.log")
            for line in self.read_log(path.stem).splitlines()
            if any(marker in line for marker in CRASH_MARKERS)
        ]

    def create_s3_client(self, key: Mapping[str, str] | None = None, **config: Any) -> Any:
        """Returns a boto3 client that does not retry; `config` overrides botocore's Config.

        `key` is the output of `stripeline key create`; the default is the initial key.
        """
        summary = self.get_summary() | dict(key or {})
        defaults = {"signature_version": "s3v4", "retries": {"max_attempts": 0}, "proxies": {}}
        return boto3.session.Session().client(
            "s3",
            endpoint_url=summary["endpoint"],
            aws_access_key_id=summary["access_key"],
            aws_secret_access_key=summary["secret_key"],
            region_name="us-east-1",
            config=botocore.config.Config(**(defaults | config)),
        )

    def _control(self, action: str, names: tuple[str, ...], *arguments: str) -> None:
        selection = ("--only", *names) if names else ()
        run_stripeline("cluster", action, "--dir", self.directory, *arguments, *selection)

    def _send_signal(self, names: Iterable[str], number: int) -> None:
        # Each process leads a group, which includes a meta member's etcd.
        for name in names:
            os.killpg(self.get_process(name)["pid"], number)
