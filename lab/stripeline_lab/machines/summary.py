"""Joins the files of all machines into one report, with the checks of a run on one machine."""

import bisect
import json
import math
from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence
from pathlib import Path
from typing import Any, TypeVar

import numpy as np

from ..bound import find_placed_blocks
from ..checks import Violation
from ..compiled_client import OK, WRONG, Result
from ..cpu_usage import CpuSample, measure_increase
from ..dataset import create_dataset
from ..errors import LabError
from ..faults import FiredFault, list_lost_targets
from ..file_events import DELETED, INITIAL, FileEvent, FileLog
from ..history import Operation
from ..inventory import parse_stored_file
from ..job import Job
from ..rebuild import REBUILD_PHASE, Loss, list_target_nodes, summarize_rebuild
from ..records import read_records
from ..report import Observations, build_report, get_node_racks, summarize_outside_faults
from ..scenario import Scenario
from ..topology import ROLE_PORTS, format_disk_name, list_links
from ..traffic import INTERVAL_S, Traffic
from ..verification import (
    check_clients,
    create_final_state_checker,
    summarize_latencies,
    summarize_latency,
)
from ..workload import ARCHIVAL_PHASE, PROBE_PHASE, WARM_UP_PHASE
from . import machine as files
from .faults import MachineFault
from .recorder import MetricsSample
from .scans import check_scans, exclude_open_blocks, list_unlisted_stripes
from .steps import StatusSample

T = TypeVar("T")

_PHASES = (WARM_UP_PHASE, "before", ARCHIVAL_PHASE, "after")
# Only the last reads before the job count: gateways open their connections during the earlier ones.
_REFERENCE_PERIOD_S = 10.0
# Clocks and recorders differ: a delete is replayed this much later, and a request lasts longer.
_CLOCK_TOLERANCE_S = 0.25


def build_machines_report(
    scenario: Scenario, directories: Sequence[Path], external_faults: Sequence[MachineFault]
) -> dict[str, Any]:
    """`directories` has the output directory of every machine."""
    machines, racks = _read_machines(scenario, directories)
    if len(jobs := _read_optional(directories, files.JOB_FILE, Job)) != 1:
        raise LabError(f"expected one {files.JOB_FILE} in the directories: count={len(jobs)}")
    job, dataset, node_racks = jobs[0], create_dataset(scenario), get_node_racks(scenario)
    if max(item["start_time"] for item in machines.values()) > job.start_time:
        raise LabError("the job started before every machine recorded")
    histories = {path: _read_history(path, job) for path in directories}
    history = [operation for operations in histories.values() for operation in operations]
    faults = _merge_faults(directories, external_faults)
    losses = _read_optional(directories, files.LOSSES_FILE, Loss)
    drained_targets = [target for loss in losses for target in loss.targets]
    lost_nodes = list_target_nodes(scenario, list_lost_targets(faults) + drained_targets)
    checker = create_final_state_checker(
        dataset,
        history,
        node_racks,
        scenario.archive.max_pieces_per_rack,
        down_disks={
            format_disk_name(node, index)
            for rack in scenario.racks
            for node in lost_nodes.intersection(rack.node_names)
            for index in range(rack.disks_per_node)
        },
    )
    stripes, final_state, transient_count = check_scans(checker, directories, racks.values())
    file_log = _merge_file_logs(racks.values())
    exclude_open_blocks(final_state, file_log, checker.current_tags)
    cpu_samples = {
        item["host"]: read_records(path / files.CPU_FILE, CpuSample)
        for path, item in machines.items()
    }
    uploads = _read_optional(directories, files.UPLOADS_FILE, Result)
    final_reads = _read_optional(directories, files.FINAL_READS_FILE, Result)
    killed_targets = {target for item in faults if item.kind == "kill" for target in item.targets}
    observations = Observations(
        scenario=scenario,
        dataset=dataset,
        job=job,
        history=history,
        traffic=_merge_traffic(scenario, racks),
        file_log=file_log,
        loaded_blocks=find_placed_blocks(file_log.list_initial_files(), dataset.cold, node_racks),
        stripes_seen=stripes,
        final_state=final_state,
        fired_faults=faults,
        corrupted_files=[],
        crashes=_list_crashes(
            directories, killed_targets | list_target_nodes(scenario, killed_targets) | lost_nodes
        ),
        job_cpu_s=_sum_cpu_times(cpu_samples.values(), job),
        disk_requests={},
        cpu_samples=cpu_samples,
        rack_machines={rack: machines[path]["host"] for rack, path in racks.items()},
        unlisted_stripes=list_unlisted_stripes(stripes, file_log.files),
        clock_tolerance_s=_CLOCK_TOLERANCE_S,
    )
    # A gateway on a rack's machine competes with its nodes for processors and the network.
    separate_history = [
        operation for path in machines.keys() - racks.values() for operation in histories[path]
    ]
    report = build_report(observations, _check_final_reads(final_reads, history))
    report["puts"]["load"] = summarize_latencies(
        result.latency_ms if result.outcome == OK else math.inf for result in uploads
    )
    report["write_errors"] += report["puts"]["load"]["errors"]
    return report | {
        "scenario": scenario.name,
        "seed": scenario.seed,
        "separate_gateway_reads": _summarize_phases(separate_history, faults),
        "final_read_count": len(final_reads),
        "transient_finding_count": transient_count,
    }


def build_rebuild_reports(scenario: Scenario, directories: Sequence[Path]) -> list[dict[str, Any]]:
    """Returns one report for each `lose` step of a recording, in order of time."""
    machines, racks = _read_machines(scenario, directories)
    losses = _read_optional(directories, files.LOSSES_FILE, Loss)
    losses.sort(key=lambda loss: loss.start_time)
    if not losses:
        raise LabError(f"no directory has {files.LOSSES_FILE}")
    if max(item["start_time"] for item in machines.values()) > losses[0].start_time:
        raise LabError("nodes were lost before every machine recorded")
    file_log, traffic = _merge_file_logs(racks.values()), _merge_traffic(scenario, racks)
    history = _read_optional(directories, files.HISTORY_FILE, Operation)
    reads = [operation for operation in history if operation.kind == "get"]
    wrong_reads = check_clients(create_dataset(scenario), history, _CLOCK_TOLERANCE_S)
    reports = []
    for index, loss in enumerate(losses):
        report = summarize_rebuild(scenario, file_log, traffic, loss, losses[:index])
        start_time = report["rebuild"].get("start_time", loss.start_time)
        periods = {
            "before": (losses[0].start_time - _REFERENCE_PERIOD_S, losses[0].start_time),
            REBUILD_PHASE: (start_time, start_time + (report["rebuild_s"] or 0)),
        }
        report["reads"] = {
            phase: summarize_latency([read for read in reads if start <= read.scheduled_time < end])
            for phase, (start, end) in periods.items()
        }
        report["wrong_reads"] = len(wrong_reads)
        report["read_errors"] = sum(bool(read.error) for read in reads)
        reports.append(report)
    return reports


def _read_machines(
    scenario: Scenario, directories: Sequence[Path]
) -> tuple[dict[Path, Any], dict[str, Path]]:
    """Returns the description in each directory, and the directory of each rack."""
    machines = {path: json.loads((path / files.MACHINE_FILE).read_text()) for path in directories}
    racks = {item["rack"]: path for path, item in machines.items() if item["rack"]}
    if absent_racks := [rack.name for rack in scenario.racks if rack.name not in racks]:
        raise LabError(f"no directory has the recording of racks={absent_racks}")
    return machines, racks


def _read_all(directories: Iterable[Path], name: str, record_type: Callable[..., T]) -> list[T]:
    return [record for path in directories for record in read_records(path / name, record_type)]


def _read_optional(
    directories: Iterable[Path], name: str, record_type: Callable[..., T]
) -> list[T]:
    return _read_all([path for path in directories if (path / name).exists()], name, record_type)


def _merge_file_logs(directories: Iterable[Path]) -> FileLog:
    def get_replay_order(event: FileEvent) -> tuple[bool, float]:
        return event.kind != INITIAL, event.time + _CLOCK_TOLERANCE_S * (event.kind == DELETED)

    events = _read_all(directories, files.FILE_EVENTS_FILE, FileEvent)
    seen_files = _read_all(directories, files.SEEN_FILES_FILE, parse_stored_file)
    return FileLog(sorted(events, key=get_replay_order), {file.key: file for file in seen_files})


def _merge_traffic(scenario: Scenario, directories: dict[str, Path]) -> Traffic:
    """Shifts each rack's series by whole intervals, so its windows stay as they were counted."""
    parts = [dict(np.load(directories[rack.name] / files.TRAFFIC_FILE)) for rack in scenario.racks]
    start_time = min(float(part["start_time"]) for part in parts)
    offsets = [round((float(part["start_time"]) - start_time) / INTERVAL_S) for part in parts]
    length = max(offset + len(part["wire_bytes"]) for offset, part in zip(offsets, parts))

    def join_series(name: str) -> Any:
        arrays = []
        for offset, part in zip(offsets, parts):
            arrays.append(np.zeros((length, *part[name].shape[1:]), part[name].dtype))
            arrays[-1][offset : offset + len(part[name])] = part[name]
        return np.concatenate(arrays, axis=-1)

    return Traffic(
        [link for link in list_links(scenario.racks) if link.is_uplink],
        start_time,
        join_series("wire_bytes"),
        np.concatenate([part["archival_payload_bytes"] for part in parts]),
        join_series("repair_payload_bytes"),
    )


def _list_crashes(directories: Iterable[Path], killed_names: set[str]) -> list[str]:
    samples = _read_all(directories, files.METRICS_FILE, MetricsSample)
    names = {sample.process for sample in samples if sample.text is None} - killed_names
    return [f"{name} refused a connection to its metrics port" for name in sorted(names)]


def _sum_cpu_times(machines: Iterable[Sequence[CpuSample]], job: Job) -> dict[str, float]:
    increases = [
        measure_increase(samples, lambda sample: sample.roles, job.start_time, job.end_time)
        for samples in machines
    ]
    return {role: sum(item.get(role, 0) for item in increases) for role in ROLE_PORTS}


def _read_history(directory: Path, job: Job) -> list[Operation]:
    """Names each request's phase by its time, since the clients do not know when the job ends."""
    limits = (job.start_time - _REFERENCE_PERIOD_S, job.start_time, job.end_time)

    def parse_operation(phase: str, **fields: Any) -> Operation:
        if phase != PROBE_PHASE:
            phase = _PHASES[bisect.bisect(limits, fields["scheduled_time"])]
        return Operation(phase=phase, **fields)

    history = _read_optional([directory], files.HISTORY_FILE, parse_operation)
    return history + _read_optional([directory], files.FINAL_HISTORY_FILE, Operation)


def _merge_faults(
    directories: Sequence[Path], external_faults: Sequence[MachineFault]
) -> list[FiredFault]:
    """Joins the parts of each fault that several machines have injected."""
    samples = _read_optional(directories, files.STATUS_FILE, StatusSample)
    parts_by_index = defaultdict(list)
    for part in _read_all(directories, files.FAULTS_FILE, MachineFault):
        parts_by_index[part.fault_index].append(part)
    faults = []
    for parts in [*parts_by_index.values(), *([fault] for fault in external_faults)]:
        start_time = min(part.start_time for part in parts)
        statuses = [item.status for item in samples if item.status and item.time < start_time]
        faults.append(
            FiredFault(
                parts[0].kind,
                tuple(target for part in parts for target in part.targets),
                start_time,
                statuses[-1].get("stripes_in_flight") if statuses else None,
                max((part.end_time for part in parts if part.end_time), default=None),
            )
        )
    return sorted(faults, key=lambda fault: fault.start_time)


def _check_final_reads(results: Iterable[Result], history: Iterable[Operation]) -> list[Violation]:
    """`results` expect the loaded values. The history has the final reads of the written keys."""
    written_keys = {operation.key for operation in history if operation.kind != "get"}
    return [
        Violation("wrong-bytes" if result.outcome == WRONG else "unreadable", str(result))
        for result in results
        if result.outcome != OK and result.key not in written_keys
    ]


def _summarize_phases(history: Sequence[Operation], faults: Sequence[FiredFault]) -> dict[str, Any]:
    summaries = {}
    for phase in _PHASES[1:]:
        reads = [item for item in history if (item.kind, item.phase) == ("get", phase)]
        summaries[phase] = summarize_latency(reads)
        if faults and phase == ARCHIVAL_PHASE:
            summaries[phase]["outside_faults"] = summarize_outside_faults(reads, faults)
    return summaries
