"""Injects a scenario's faults while archival runs."""

import contextlib
import logging
import threading
import time
from collections.abc import Collection, Iterable, Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass
from typing import NamedTuple

from .admin import ClusterAdmin
from .dataset import create_random
from .disks import Disks
from .errors import LabError
from .network import Network
from .processes import ClusterProcesses
from .scenario import Fault, Scenario
from .topology import Host, get_disk_host
from .workers import Worker

_LOGGER = logging.getLogger(__name__)
_STATUS_TIMEOUT_S = 2


class PlannedFault(NamedTuple):
    fault: Fault
    targets: tuple[str, ...]  # Empty if the targets depend on the state at `at_s`.


@dataclass
class FiredFault:
    kind: str
    targets: tuple[str, ...]
    start_time: float
    stripes_in_flight: int | None  # As the archiver reported just before; None if it did not.
    end_time: float | None = None  # None for a fault that is not undone.


def list_lost_targets(faults: Iterable[FiredFault]) -> list[str]:
    """Returns the targets that were killed for good."""
    return [
        target
        for fault in faults
        if fault.kind == "kill" and fault.end_time is None
        for target in fault.targets
    ]


def plan_faults(scenario: Scenario, hosts: Sequence[Host]) -> list[PlannedFault]:
    """Draws the "any" targets from the seed. No node or disk is drawn twice."""
    generator = create_random(scenario.seed, "faults")
    candidates = {
        role: [host.name for host in hosts if host.role == role]
        for role in ("node", "meta", "archiver")
    }
    candidates["rack"] = [rack.name for rack in scenario.racks]
    candidates["disk"] = [disk for host in hosts if host.rack for disk in host.list_disks()]
    planned_faults = []
    for fault in scenario.faults:
        if fault.count > len(candidates[fault.role]):
            raise LabError(
                f"fault at_s={fault.at_s}: count={fault.count} exceeds the "
                f"{len(candidates[fault.role])} available {fault.role} targets"
            )
        targets = [] if fault.selector in ("busiest", "leader") else [fault.selector]
        if fault.selector == "any":
            targets = generator.sample(candidates[fault.role], fault.count)
            for role in ("node", "disk"):
                candidates[role] = [name for name in candidates[role] if name not in targets]
        planned_faults.append(PlannedFault(fault, tuple(targets)))
    return planned_faults


def _list_target_disks(targets: Sequence[str], hosts: Sequence[Host]) -> list[str]:
    """`targets` holds names of racks, hosts and disks."""
    return [
        disk
        for host in hosts
        for disk in host.list_disks()
        if {disk, host.name, host.rack and host.rack.name}.intersection(targets)
    ]


def list_possible_disks(
    planned_faults: Sequence[PlannedFault], kinds: Collection[str], hosts: Sequence[Host]
) -> set[str]:
    """Returns each disk that a fault of one of `kinds` may hit."""
    disks: set[str] = set()
    for fault, targets in planned_faults:
        if fault.kind in kinds:
            role = "node" if fault.role == "disk" else fault.role
            names = targets or [host.name for host in hosts if host.role == role]
            disks.update(_list_target_disks(names, hosts))
    return disks


def list_disks_to_emulate(
    planned_faults: Sequence[PlannedFault], hosts: Sequence[Host]
) -> set[str]:
    """Returns the disks that the faults need emulated, with or without a disk model."""
    kinds = {"disk-fail", "disk-hang"}.union(
        fault.kind for fault, targets in planned_faults if fault.role == "disk" and not targets
    )
    return list_possible_disks(planned_faults, kinds, hosts)


class Testbed(NamedTuple):
    """The parts of a running lab that faults act on."""

    hosts: Sequence[Host]
    admin: ClusterAdmin
    network: Network
    disks: Disks
    processes: ClusterProcesses
    traffic_worker: Worker
    file_event_worker: Worker


class FaultInjector:
    """Runs each fault on its own thread, so that faults can overlap."""

    def __init__(self, testbed: Testbed, planned_faults: Sequence[PlannedFault], seed: int) -> None:
        self.fired_faults: list[FiredFault] = []
        self.corrupted_files: set[str] = set()
        self._testbed = testbed
        self._planned_faults = planned_faults
        self._seed = seed
        self._lock = threading.Lock()  # Held while a fault is applied or undone.
        self._job_ended = threading.Event()
        self._job_faults = contextlib.ExitStack()  # Those that end with the job.
        self._executor = ThreadPoolExecutor(max(len(planned_faults), 1))
        self._results: list[Future[None]] = []

    def take_snapshots(self) -> None:
        for name in list_possible_disks(self._planned_faults, ["rollback"], self._testbed.hosts):
            with self._testbed.processes.freeze_host(get_disk_host(name)):
                self._testbed.disks.take_snapshot(name)

    def start_schedule(self, start_time: float) -> None:
        self._results = [
            self._executor.submit(self._run_fault, index, start_time)
            for index in range(len(self._planned_faults))
        ]

    def finish_schedule(self) -> None:
        """Drops the faults that have not fired and waits until the others are undone."""
        self._job_ended.set()
        self._executor.shutdown()
        self._job_faults.close()
        for result in self._results:
            result.result()

    def list_unreachable_disks(self) -> set[str]:
        """Returns the disks that still fail or hang, or whose host is dead, paused or cut off."""
        targets = [
            target
            for fault in self.fired_faults
            if fault.end_time is None
            and fault.kind in ("pause", "partition", "disk-fail", "disk-hang")
            for target in fault.targets
        ]
        targets += self._testbed.processes.list_stopped_hosts()
        return set(_list_target_disks(targets, self._testbed.hosts))

    def _run_fault(self, index: int, start_time: float) -> None:
        fault, targets = self._planned_faults[index]
        if self._job_ended.wait(start_time + fault.at_s - _STATUS_TIMEOUT_S - time.time()):
            return
        stripes_in_flight = self._query_stripes_in_flight()
        if self._job_ended.wait(start_time + fault.at_s - time.time()):
            return
        if fault.selector == "leader":
            targets = (self._testbed.admin.find_leader(fault.role),)
        with self._lock:
            fired = FiredFault(
                fault.kind,
                targets or self._find_busiest_targets(fault),
                time.time(),
                stripes_in_flight,
            )
            _LOGGER.info("fault %s: %s", fault.kind, " ".join(fired.targets))
            self.fired_faults.append(fired)
            undo = contextlib.ExitStack()
            self._apply_fault(fault, fired.targets, f"fault{index}", undo)
            if fault.duration_s is None:
                undo.pop_all()
                return
        if fault.kind == "wipe":
            self._replace_disks(fired.targets)
        time.sleep(max(fired.start_time + fault.duration_s - time.time(), 0))
        with self._lock:
            undo.close()
            fired.end_time = time.time()

    def _replace_disks(self, targets: Sequence[str]) -> None:
        directories = self._testbed.disks.get_product_directories()
        nodes = [host for host in self._testbed.hosts if host.rack]
        for disk in _list_target_disks(targets, nodes):
            self._testbed.admin.replace_disk(get_disk_host(disk), directories[disk])

    def _query_stripes_in_flight(self) -> int | None:
        admin = self._testbed.admin
        try:
            status = admin.run_json_command("archive", "status", timeout_s=_STATUS_TIMEOUT_S)
        except LabError:
            return None
        return int(status.get("stripes_in_flight", 0))

    def _find_busiest_targets(self, fault: Fault) -> tuple[str, ...]:
        if fault.role == "disk":
            return tuple(self._testbed.disks.rank_by_archival_load()[: fault.count])
        recent_bytes: dict[str, int] = self._testbed.traffic_worker.call("recent")
        stopped_hosts = self._testbed.processes.list_stopped_hosts()
        nodes = [
            host.name
            for host in self._testbed.hosts
            if host.rack and host.name not in stopped_hosts
        ]
        return tuple(sorted(nodes, key=lambda name: -recent_bytes[name])[: fault.count])

    def _apply_fault(
        self, fault: Fault, targets: Sequence[str], label: str, undo: contextlib.ExitStack
    ) -> None:
        network = self._testbed.network
        if fault.kind == "partition":
            for target in targets:
                network.add_partition(f"{label}_{target}", target, fault.one_way)
                undo.callback(network.remove_partition, f"{label}_{target}")
        elif fault.kind == "slow-link":
            for target in targets:
                network.set_rate_factor(target, fault.factor)
                undo.callback(network.set_rate_factor, target, 1.0)
        elif fault.kind == "throttle":
            disks = _list_target_disks(targets, self._testbed.hosts)
            names = sorted(set(map(get_disk_host, disks)))
            owner = self._job_faults if fault.duration_s is None else undo
            owner.enter_context(self._testbed.processes.throttle_hosts(names, fault.factor))
        else:
            for name in _list_target_disks(targets, self._testbed.hosts):
                self._apply_disk_fault(fault, name, undo)

    def _apply_disk_fault(self, fault: Fault, name: str, undo: contextlib.ExitStack) -> None:
        disks, processes = self._testbed.disks, self._testbed.processes
        host = get_disk_host(name)
        if fault.kind == "disk-slow":
            disks.emulated_disks[name].set_speed_factor(fault.factor)
            undo.callback(disks.emulated_disks[name].set_speed_factor, 1.0)
        elif fault.kind in ("disk-fail", "disk-hang"):
            disks.emulated_disks[name].set_fault(fault.kind.removeprefix("disk-"))
            undo.callback(disks.emulated_disks[name].set_fault, "none")
        elif fault.kind == "pause":
            processes.pause_host(host)
            undo.callback(processes.resume_host, host)
        elif fault.kind == "corrupt":
            generator = create_random(self._seed, f"corrupt/{name}")
            self.corrupted_files.update(disks.corrupt_pieces(name, generator))
        elif fault.kind == "disk-full":
            with processes.freeze_host(host):
                disks.fill_disk(name)
            undo.callback(disks.restore_size, name)
        else:
            processes.kill_host(host)
            undo.callback(processes.start_host, host)
            if fault.kind != "kill":
                with self._suspend_file_events(name):
                    (disks.wipe_disk if fault.kind == "wipe" else disks.restore_snapshot)(name)

    @contextlib.contextmanager
    def _suspend_file_events(self, disk: str) -> Iterator[None]:
        is_recorded = any(host.rack and disk in host.list_disks() for host in self._testbed.hosts)
        if is_recorded:
            self._testbed.file_event_worker.call(("detach", disk))
        yield
        if is_recorded:
            self._testbed.file_event_worker.call(("attach", disk))
