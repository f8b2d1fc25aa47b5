"""The cluster's processes, each in the network namespace of its host."""

import contextlib
import os
import signal
import subprocess
import threading
import time
from collections import defaultdict
from collections.abc import Callable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any

from .admin import ClusterAdmin
from .cpu_usage import read_stat_fields
from .errors import LabError
from .linux import NetworkNamespace
from .topology import Host

_READY_TIMEOUT_S = 180
# More TLS handshakes at once than this time out on a few shared cores, and are all repeated.
_HOSTS_PER_START = 128
_SIGNAL_POLL_S = 0.002
_THROTTLE_PERIOD_S = 0.1  # The default of a CPU quota on Linux.
# The other roles have machines of their own in a real cluster. With an equal share of the cores,
# a thousand nodes starve them until leases and elections time out.
_MAX_HOSTS_AT_EQUAL_PRIORITY = 256
_NODE_NICENESS = 10
# Linux divides the processors equally among sessions. On a busy machine the lab's session gets one
# or two cores, and inside it the voters would miss their timeouts. See journal/hard-traffic.md.
_ROLES_WITH_OWN_SESSION = ("meta", "archiver")


class ClusterProcesses:
    """Starts and signals hosts. A signal reaches every process of the host, etcd included."""

    def __init__(
        self,
        admin: ClusterAdmin,
        hosts: Sequence[Host],
        namespaces: Mapping[str, NetworkNamespace],
        log_directory: Path,
    ) -> None:
        self._admin = admin
        self._hosts = {host.name: host for host in hosts}
        self._namespaces = namespaces
        self._log_directory = log_directory
        self._running: dict[str, subprocess.Popen[bytes]] = {}
        log_directory.mkdir(exist_ok=True)

    def start_cluster(self) -> None:
        names = list(self._hosts)
        for index in range(0, len(names), _HOSTS_PER_START):
            for name in names[index : index + _HOSTS_PER_START]:
                self._get_log_path(name).unlink(missing_ok=True)
                self.start_host(name)
            self._wait_until_ready()

    def start_host(self, name: str) -> None:
        if name in self._running:
            return
        command = self._admin.build_command(self._hosts[name].role, "--name", name)
        if self._hosts[name].role == "node" and len(self._hosts) > _MAX_HOSTS_AT_EQUAL_PRIORITY:
            command = ["nice", f"--adjustment={_NODE_NICENESS}", *command]
        with self._namespaces[name].enter(), self._get_log_path(name).open("ab") as log:
            self._running[name] = subprocess.Popen(
                command,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                start_new_session=self._hosts[name].role in _ROLES_WITH_OWN_SESSION,
            )

    def kill_host(self, name: str) -> None:
        if process := self._running.pop(name, None):
            self._signal_until(name, signal.SIGKILL, lambda state: state == "Z")
            process.wait()

    def pause_host(self, name: str) -> None:
        # A thread in state D waits for a disk, which may hang. It stops when its call returns.
        self._signal_until(name, signal.SIGSTOP, lambda state: state in "TZD")

    def resume_host(self, name: str) -> None:
        self._signal_until(name, signal.SIGCONT, lambda state: state != "T")

    @contextlib.contextmanager
    def freeze_host(self, name: str) -> Iterator[None]:
        self.pause_host(name)
        try:
            yield
        finally:
            self.resume_host(name)

    @contextlib.contextmanager
    def throttle_hosts(self, names: Sequence[str], factor: float) -> Iterator[None]:
        """Lets the hosts run only for `factor` of each _THROTTLE_PERIOD_S."""
        has_ended = threading.Event()

        def send_signal(signal_number: int) -> None:
            for name in names:
                if process := self._running.get(name):
                    process.send_signal(signal_number)

        def alternate_signals() -> None:
            while not has_ended.wait(factor * _THROTTLE_PERIOD_S):
                send_signal(signal.SIGSTOP)
                time.sleep((1 - factor) * _THROTTLE_PERIOD_S)
                send_signal(signal.SIGCONT)

        thread = threading.Thread(target=alternate_signals, daemon=True)
        thread.start()
        try:
            yield
        finally:
            has_ended.set()
            thread.join()

    def list_stopped_hosts(self) -> set[str]:
        return self._hosts.keys() - self._running.keys()

    def list_crashes(self) -> list[str]:
        """Describes each role that exited without being killed by the lab."""
        return [
            f"{name} exited with status {process.returncode}: "
            + " ".join(self._get_log_path(name).read_text(errors="replace").splitlines()[-1:])
            for name, process in list(self._running.items())
            if process.poll() is not None
        ]

    def measure_cpu_times(self) -> dict[subprocess.Popen[bytes], float]:
        """Returns the CPU seconds of each running process."""
        times = {}
        for process in list(self._running.values()):
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):  # Killed just now.
                ticks = sum(map(int, read_stat_fields(Path(f"/proc/{process.pid}"))[11:13]))
                times[process] = ticks / os.sysconf("SC_CLK_TCK")
        return times

    def sum_cpu_times_since(
        self, earlier_times: Mapping[subprocess.Popen[bytes], float]
    ) -> dict[str, float]:
        """Returns CPU seconds by role. A process that was killed meanwhile does not count."""
        times = self.measure_cpu_times()
        totals: dict[str, float] = defaultdict(float)
        for name, process in list(self._running.items()):
            if process in times:
                totals[self._hosts[name].role] += times[process] - earlier_times.get(process, 0)
        return totals

    def measure_resources(self) -> dict[str, Any]:
        """Returns, by role, the CPU time and the largest peak RSS of the running processes."""
        usage: dict[str, Any] = {
            role: {"cpu_s": round(seconds, 2), "max_rss_bytes": 0}
            for role, seconds in self.sum_cpu_times_since({}).items()
        }
        for name, process in self._running.items():
            if process.poll() is None:
                totals = usage[self._hosts[name].role]
                status = Path(f"/proc/{process.pid}/status").read_text()
                peak_bytes = int(status.partition("VmHWM:")[2].split()[0]) * 1024
                totals["max_rss_bytes"] = max(totals["max_rss_bytes"], peak_bytes)
        return usage

    def _get_log_path(self, name: str) -> Path:
        return self._log_directory / f"{name}.log"

    def _wait_until_ready(self) -> None:
        deadline = time.monotonic() + _READY_TIMEOUT_S
        nodes = [name for name in self._running if self._hosts[name].role == "node"]
        while cause := self._admin.get_unready_cause(nodes):
            if crashes := self.list_crashes():
                raise LabError(f"the cluster did not start: {crashes[0]}")
            if time.monotonic() > deadline:
                raise LabError(f"the cluster is not ready after {_READY_TIMEOUT_S} s: {cause}")
            time.sleep(0.2)

    def _signal_until(
        self, name: str, signal_number: int, is_reached: Callable[[str], bool]
    ) -> None:
        """Signals a host's processes until every one of their threads has the expected state."""
        namespace_inode = os.stat(self._namespaces[name].path).st_ino
        is_pending = True
        while is_pending:
            is_pending = False
            for directory in Path("/proc").glob("[0-9]*"):
                with contextlib.suppress(FileNotFoundError, ProcessLookupError, PermissionError):
                    if (
                        int(directory.name) != os.getpid()
                        and (directory / "ns/net").stat().st_ino == namespace_inode
                        and not all(
                            is_reached(read_stat_fields(thread)[0])
                            for thread in (directory / "task").iterdir()
                        )
                    ):
                        is_pending = True
                        os.kill(int(directory.name), signal_number)
            time.sleep(_SIGNAL_POLL_S)
