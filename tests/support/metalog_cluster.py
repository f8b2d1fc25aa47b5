"""Metadata replicas that run the key-value workload of `metalog_benchmark`."""

import contextlib
import http.client
import os
import random
import shutil
import signal
import subprocess
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any, Self

from support.cluster import BINARY_DIRECTORY, Cluster, wait_until

VOTERS = ("meta0", "meta1", "meta2", "meta3", "meta4")
BENCHMARK = BINARY_DIRECTORY / "metalog_benchmark"
FIRST_META_PORT = 7012
METRICS_PORT_OFFSET = 3
WORKLOAD_PORT_OFFSET = 1000
# The status of a request that got no response: 503 if it was never sent, else 504.
NOT_APPLIED = 503
UNKNOWN_OUTCOME = 504
REFUSAL_DURATION_S = 5


class MetalogCluster:
    """Five voters, and read replicas from meta5 on. Other roles are never started."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        (cluster.directory / "logs").mkdir(exist_ok=True)

    def get_directory(self, name: str) -> Path:
        return self.cluster.directory / name

    def get_host(self, name: str) -> str:
        return self.cluster.host

    def get_port(self, name: str, offset: int) -> int:
        return FIRST_META_PORT + 4 * int(name.removeprefix("meta")) + offset

    def get_command(self, name: str) -> list[str]:
        return [str(BENCHMARK), "--config", str(self.cluster.config_path), "--name", name]

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.kill()

    def start(self, *names: str, wait: bool = True) -> None:
        for name in names:
            with (self.cluster.directory / "logs" / f"{name}.log").open("ab") as log:
                self.processes[name] = subprocess.Popen(
                    [*self.get_command(name), "serve"], stderr=log, start_new_session=True
                )
        if wait:
            self.wait_until_ready(*names)

    def kill(self, *names: str) -> None:
        """Kills `names`, or all replicas, at the same moment. Their etcd members must follow."""
        processes = [self.processes.pop(name) for name in names or list(self.processes)]
        for process in processes:
            process.kill()
        for process in processes:
            process.wait()

    def send_signal(self, number: signal.Signals, *names: str) -> None:
        """Signals the replicas and their etcd members."""
        for name in names:
            os.killpg(self.processes[name].pid, number)

    def get_etcd_pid(self, name: str) -> int | None:
        pid = self.processes[name].pid
        children = Path(f"/proc/{pid}/task/{pid}/children").read_text().split()
        return int(children[0]) if children else None

    def wipe(self, *names: str) -> None:
        for name in names:
            shutil.rmtree(self.get_directory(name))

    def save_disk(self, name: str) -> None:
        """Copies the data directory of a stopped replica."""
        saved = self.get_directory(f"{name}.saved")
        shutil.rmtree(saved, ignore_errors=True)
        shutil.copytree(self.get_directory(name), saved, ignore=shutil.ignore_patterns("etcd"))

    def restore_disk(self, name: str) -> None:
        self.wipe(name)
        shutil.copytree(self.get_directory(f"{name}.saved"), self.get_directory(name))

    def request(
        self, name: str, path: str, offset: int = WORKLOAD_PORT_OFFSET, timeout_s: float = 10
    ) -> tuple[int, str]:
        """Returns the HTTP status and the body."""
        port = self.get_port(name, offset)
        connection = http.client.HTTPConnection(self.get_host(name), port, timeout=timeout_s)
        with contextlib.closing(connection):
            try:
                connection.request("GET", path)
                response = connection.getresponse()
                return response.status, response.read().decode()
            except ConnectionRefusedError:
                return NOT_APPLIED, ""
            except (OSError, http.client.HTTPException):
                return UNKNOWN_OUTCOME, ""

    def is_ready(self, name: str) -> bool:
        assert self.processes[name].poll() is None, self.cluster.read_log(name)
        return self.request(name, "/health", METRICS_PORT_OFFSET, 1)[0] == 200

    def wait_until_ready(self, *names: str) -> None:
        wait_until(lambda: all(map(self.is_ready, names)), f"{names} are ready")

    def get_metric(self, name: str, metric: str) -> float:
        """Returns stripeline_metadata_`metric`, or 0 if the replica does not answer."""
        lines = self.request(name, "/metrics", METRICS_PORT_OFFSET, 1)[1].splitlines()
        prefix = f"stripeline_metadata_{metric} "
        return sum(float(line.removeprefix(prefix)) for line in lines if line.startswith(prefix))

    def find_writer(self, *names: str) -> str:
        candidates = names or tuple(self.processes)
        return wait_until(
            lambda: next((name for name in candidates if self.get_metric(name, "is_writer")), None),
            f"one of {candidates} is the writer",
        )

    def put(self, key: str, *names: str) -> None:
        """Makes the value of `key` non-empty through one of `names`, or any running replica."""
        wait_until(
            lambda: any(
                self.request(name, f"/append/{key}/x")[0] == 200 for name in names or self.processes
            ),
            f"a write of key={key} is acknowledged",
        )

    def read(self, name: str, path: str) -> str:
        """Retries the read-only page `path` until the replica answers."""

        def try_read() -> tuple[str] | None:
            status, body = self.request(name, path)
            return (body,) if status == 200 else None

        return wait_until(try_read, f"{name} serves {path}")[0]

    def has_key(self, name: str, key: str) -> bool:
        return self.read(name, f"/get/{key}") != ""

    def assert_unavailable(self, *names: str) -> None:
        """Asserts that `names` serve nothing, for longer than every timeout of the guard."""
        deadline = time.monotonic() + REFUSAL_DURATION_S
        while time.monotonic() < deadline:
            for name in names:
                assert self.request(name, "/append/refused/x")[0] != 200
            assert self.request(random.choice(names), "/get/refused")[0] != 200


@contextlib.contextmanager
def run_metas(create_cluster: Callable[..., Cluster], **topology: Any) -> Iterator[MetalogCluster]:
    """Starts the voters of a new cluster and writes the key "first"."""
    with MetalogCluster(create_cluster(start=False, **topology)) as metas:
        metas.start(*VOTERS)
        metas.put("first")
        yield metas
