"""One lab run, inside its sandbox: build, load, measure, check and report."""

import contextlib
import functools
import logging
import os
import time
from collections.abc import Sequence
from dataclasses import dataclass
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Any

import numpy as np

from .admin import ClusterAdmin
from .bound import PlacedBlock, find_placed_blocks
from .bulk_transfer import load_dataset
from .checks.final_state import FinalState, FinalStateChecker
from .cpu_usage import SAMPLE_INTERVAL_S, take_cpu_sample
from .dataset import create_dataset
from .disks import Disks, choose_storage
from .errors import LabError
from .faults import (
    FaultInjector,
    Testbed,
    list_disks_to_emulate,
    list_lost_targets,
    list_possible_disks,
    plan_faults,
)
from .file_events import FileLog, serve_file_events
from .history import Operation
from .inventory import InventoryScanner
from .job import Job, JobRunner, StripeCollector, list_job_arguments
from .linux import raise_priority, run_command
from .network import Network, get_tap_point
from .periodic import collect_periodically
from .processes import ClusterProcesses
from .rebuild import REBUILD_PHASE, Loss, list_target_nodes, summarize_rebuild, wait_for_rebuild
from .records import write_records
from .report import Observations, build_report, get_node_racks, list_link_caps
from .scenario import Scenario
from .topology import NODE_PORT, ROLE_PORTS, format_topology, list_hosts
from .traffic import Traffic, serve_traffic
from .verification import create_final_state_checker, read_final_values, wait_until_quiet
from .workers import Worker
from .workload import ARCHIVAL_PHASE, WARM_UP_PHASE, Phase, Workload, serve_workload

_LOGGER = logging.getLogger(__name__)
_WARM_UP_S = 3.0
_MIN_READS_PER_PHASE = 10_000
_MIN_CPUS_TO_RESERVE_ONE = 4
_FORECAST_TIMEOUT_S = 600
_MACHINE_NAME = "localhost"


@dataclass(frozen=True)
class RunOptions:
    binary: Path
    disk_program: Path
    work_directory: Path  # Removed after the run.
    output_directory: Path
    strategy: str
    storage: str
    queue_discipline: str
    is_quick: bool
    has_forecast: bool
    config_overrides: Sequence[str]
    omitted_keys: Sequence[str]
    share_schedule: Sequence[tuple[float, float]]
    lost_target: str | None  # A rack or node to kill after the job.
    job_timeout_s: float
    settle_timeout_s: float


class LabRun:
    """Starts the cluster on construction. The sandbox's exit stops and removes everything."""

    def __init__(self, scenario: Scenario, options: RunOptions) -> None:
        self._scenario = scenario
        self._options = options
        if options.lost_target and not list_target_nodes(scenario, [options.lost_target]):
            raise LabError(f"--lose {options.lost_target} is not a rack or a node of the scenario")
        self._loss: Loss | None = None
        self._dataset = create_dataset(scenario)
        self._hosts = list_hosts(scenario)
        self._job_arguments = list_job_arguments(scenario, options.strategy)
        self._planned_faults = plan_faults(scenario, self._hosts)
        self._storage = choose_storage(options.storage, scenario)
        self._client_cpus, cluster_cpus = _split_cpus()
        os.sched_setaffinity(0, cluster_cpus)

        _LOGGER.info("building the network: %d hosts, storage=%s", len(self._hosts), self._storage)
        self._network = Network(scenario.racks, self._hosts, options.queue_discipline)
        self._disks = Disks(
            options.work_directory / "disks",
            self._storage,
            self._hosts,
            list_possible_disks(self._planned_faults, ["disk-full"], self._hosts),
        )
        self._disks.mount_emulated_disks(
            options.disk_program,
            scenario.seed,
            list_disks_to_emulate(self._planned_faults, self._hosts),
        )
        self._node_directories = {
            disk: self._disks.data_directories[disk]
            for host in self._hosts
            if host.rack
            for disk in host.list_disks()
        }
        _LOGGER.info("starting the cluster")
        self._admin = self._initialize_cluster()
        self._access = self._admin.get_s3_access(
            [
                f"http://{host.address}:{ROLE_PORTS['gateway']}"
                for host in self._hosts
                if host.role == "gateway"
            ]
        )
        self._job_cpu_s: dict[str, float] = {}
        self._stripe_collector = StripeCollector(self._admin)
        self._processes = ClusterProcesses(
            self._admin, self._hosts, self._network.namespaces, options.output_directory / "logs"
        )
        self._processes.start_cluster()

    def run_scenario(self) -> dict[str, Any]:
        _LOGGER.info("loading %d objects", len(self._dataset.list_values()))
        load_dataset(self._access, self._dataset)
        self._disks.apply_used_fractions()
        self._network.add_shapers()
        testbed = self._start_recorders()
        loaded_blocks = self._find_loaded_blocks(testbed.file_event_worker.call(("list", None)))
        injector = FaultInjector(testbed, self._planned_faults, self._scenario.seed)
        clients = self._start_clients(injector)
        forecast = self._request_forecast() if self._options.has_forecast else None
        with collect_periodically(take_cpu_sample, SAMPLE_INTERVAL_S) as cpu_samples:
            job, history = self._run_phases(clients, injector)

        _LOGGER.info("checking the disks")
        self._network.remove_shapers()
        self._disks.set_delayed(False)
        history += read_final_values(self._access, self._dataset, history, all_keys=False)
        final_state = self._wait_until_quiet(
            create_final_state_checker(
                self._dataset,
                history,
                get_node_racks(self._scenario),
                self._scenario.archive.max_pieces_per_rack,
                injector.corrupted_files,
                injector.list_unreachable_disks(),
            ),
            history,
        )
        traffic: Traffic = testbed.traffic_worker.call("finish")
        file_log: FileLog = testbed.file_event_worker.call(("list", None))
        # If the cluster never became quiet, the log has deletes that follow the latest listing.
        self._stripe_collector.list_stripes()
        resources = self._processes.measure_resources()
        if not self._options.is_quick:
            _LOGGER.info("reading every object back")
            history += read_final_values(self._access, self._dataset, history, all_keys=True)

        output_directory = self._options.output_directory
        write_records(output_directory / "history.jsonl", history)
        write_records(output_directory / "file_events.jsonl", file_log.events)
        if disk_requests := self._disks.list_requests():
            np.savez(output_directory / "disk_requests.npz", **disk_requests)
        traffic.write_series(
            output_directory / "traffic.npz",
            job.start_time,
            list_link_caps(self._scenario, traffic),
        )
        return (
            self._describe_settings()
            | build_report(
                Observations(
                    self._scenario,
                    self._dataset,
                    job,
                    history,
                    traffic,
                    file_log,
                    loaded_blocks,
                    self._stripe_collector.stripes_seen,
                    final_state,
                    injector.fired_faults,
                    injector.corrupted_files,
                    self._processes.list_crashes(),
                    self._job_cpu_s,
                    disk_requests,
                    {_MACHINE_NAME: cpu_samples},
                    {rack.name: _MACHINE_NAME for rack in self._scenario.racks},
                )
            )
            | (
                summarize_rebuild(self._scenario, file_log, traffic, self._loss)
                if self._loss
                else {}
            )
            | {"resources": resources, "forecast": forecast}
        )

    def _describe_settings(self) -> dict[str, Any]:
        options = self._options
        return {
            "scenario": self._scenario.name,
            "seed": self._scenario.seed,
            "strategy": options.strategy,
            "storage": self._storage,
            "queues": options.queue_discipline,
            "quick": options.is_quick,
            "config_overrides": options.config_overrides,
            "omitted_keys": options.omitted_keys,
            "share_schedule": options.share_schedule,
        }

    def _initialize_cluster(self) -> ClusterAdmin:
        options = self._options
        topology_path = options.output_directory / "topology.toml"
        topology_path.write_text(
            format_topology(
                self._scenario,
                self._hosts,
                self._disks.get_product_directories(),
                options.config_overrides,
                options.omitted_keys,
            )
        )
        cluster_directory = options.work_directory / "cluster"
        run_command(
            [
                str(options.binary),
                "init",
                "--topology",
                str(topology_path),
                "--dir",
                str(cluster_directory),
            ]
        )
        return ClusterAdmin(options.binary, cluster_directory / "cluster.json")

    def _start_recorders(self) -> Testbed:
        tap_points = {link: get_tap_point(link) for link in self._network.links}
        traffic_worker = Worker(
            "traffic recorder", functools.partial(serve_traffic, tap_points, [NODE_PORT])
        )
        file_event_worker = Worker(
            "file event recorder", functools.partial(serve_file_events, self._node_directories)
        )
        traffic_worker.call("recent")  # It answers only once it records.
        return Testbed(
            self._hosts,
            self._admin,
            self._network,
            self._disks,
            self._processes,
            traffic_worker,
            file_event_worker,
        )

    def _find_loaded_blocks(self, log: FileLog) -> dict[tuple[str, str], PlacedBlock]:
        files, racks = log.list_initial_files(), get_node_racks(self._scenario)
        if not self._scenario.data.is_packed:
            sizes = {value.tag: value.size for value in self._dataset.list_values()}
            for file in files:
                if [sizes.get(fragment.tag) for fragment in file.fragments] != [file.length]:
                    raise LabError(
                        f"block_sizes needs one object per block: disk={file.disk} "
                        f"file={file.name} length={file.length} objects={len(file.fragments)}"
                    )
        return find_placed_blocks(files, self._dataset.cold, racks)

    def _serve_clients(self, connection: Connection) -> None:
        os.sched_setaffinity(0, self._client_cpus)
        raise_priority()
        serve_workload(Workload(self._scenario, self._dataset, self._access), connection)

    def _start_clients(self, injector: FaultInjector) -> Worker:
        clients = Worker("client", self._serve_clients)
        injector.take_snapshots()
        self._disks.set_delayed(True)
        if self._scenario.reads:
            clients.call(Phase(WARM_UP_PHASE, _WARM_UP_S))
        return clients

    def _request_forecast(self) -> Any:
        _LOGGER.info("requesting the forecast")
        return self._admin.run_json_command(
            "archive", "plan", *self._job_arguments, timeout_s=_FORECAST_TIMEOUT_S
        )

    def _run_phases(self, clients: Worker, injector: FaultInjector) -> tuple[Job, list[Operation]]:
        options = self._options
        self._run_reference_phase(clients, "before")

        _LOGGER.info("archiving: strategy=%s", options.strategy)
        clients.call(Phase(ARCHIVAL_PHASE))
        # Only deletes lead to compaction, which retires stripes before the final listing.
        with (
            self._stripe_collector.poll_in_background()
            if self._scenario.writes
            else contextlib.nullcontext()
        ):
            cpu_times = self._processes.measure_cpu_times()
            runner = JobRunner(self._admin, self._job_arguments, options.output_directory)
            injector.start_schedule(runner.start_time)
            job = runner.wait_for_job(options.job_timeout_s, options.share_schedule)
            self._job_cpu_s = self._processes.sum_cpu_times_since(cpu_times)
            _LOGGER.info(
                "the job ended after %.1f s %s", job.end_time - job.start_time, job.failure
            )
            clients.call(Phase("between"))
            injector.finish_schedule()
            self._run_rebuild_phase(clients, injector)
            self._run_reference_phase(clients, "after")
        return job, clients.call(None)

    def _run_rebuild_phase(self, clients: Worker, injector: FaultInjector) -> None:
        """Waits for the rebuild of the racks and nodes that were killed for good."""
        losses = [
            (fault.start_time, target)
            for fault in injector.fired_faults
            for target in list_lost_targets([fault])
            if list_target_nodes(self._scenario, [target])
        ]
        if target := self._options.lost_target:
            losses.append((time.time(), target))
            for node in list_target_nodes(self._scenario, [target]):
                self._processes.kill_host(node)
        if not losses:
            return
        targets = [target for _, target in losses]
        _LOGGER.info("waiting for the rebuild of %s", " ".join(targets))
        clients.call(Phase(REBUILD_PHASE))
        self._loss = wait_for_rebuild(
            self._admin, targets, min(losses)[0], self._options.settle_timeout_s
        )
        clients.call(Phase("between"))

    def _run_reference_phase(self, clients: Worker, name: str) -> None:
        """Measures reads without archival, for long enough to include every burst."""
        reads = self._scenario.reads
        if reads and not self._options.is_quick:
            _LOGGER.info("measuring reads %s archival", name)
            duration_s = max((burst.at_s + burst.duration_s for burst in reads.bursts), default=0)
            clients.call(Phase(name, duration_s, _MIN_READS_PER_PHASE))

    def _wait_until_quiet(self, checker: FinalStateChecker, history: list[Operation]) -> FinalState:
        scanner = InventoryScanner(self._node_directories)
        return wait_until_quiet(
            checker,
            lambda: (self._stripe_collector.list_stripes(), scanner.scan_disks()),
            self._access,
            self._dataset,
            history,
            self._options.settle_timeout_s,
        )


def _split_cpus() -> tuple[set[int], set[int]]:
    """Returns the CPUs of the clients and of everything else."""
    cpus = os.sched_getaffinity(0)
    if len(cpus) < _MIN_CPUS_TO_RESERVE_ONE:
        return cpus, cpus
    return {max(cpus)}, cpus - {max(cpus)}
