"""Joins the files of all machines into one report, with the checks of a run on one machine."""

import json
import math
from collections.abc import Callable, Iterable, Sequence
from pathlib import Path
from typing import Any, TypeVar

import numpy as np

from ..admin import parse_stripe
from ..bound import find_placed_blocks
from ..checks import Violation
from ..compiled_client import FAILED, OK, WRONG, Result
from ..cpu_usage import CpuSample, measure_increase
from ..dataset import create_dataset
from ..errors import LabError
from ..file_events import DELETED, INITIAL, FileEvent, FileLog
from ..inventory import parse_stored_file
from ..job import Job
from ..rebuild import REBUILD_PHASE, Loss, summarize_rebuild
from ..records import read_records
from ..report import Observations, build_report, get_node_racks
from ..scenario import Scenario
from ..topology import ROLE_PORTS, list_links
from ..traffic import INTERVAL_S, Traffic
from ..verification import create_final_state_checker, summarize_latencies
from . import machine as files
from .recorder import MetricsSample

T = TypeVar("T")

# Only the last reads before the job count: gateways open their connections during the earlier ones.
_REFERENCE_PERIOD_S = 10.0
# A delete is replayed this much later than its machine saw it, since clocks and recorders differ.
_CLOCK_TOLERANCE_S = 0.25


def build_machines_report(scenario: Scenario, directories: Sequence[Path]) -> dict[str, Any]:
    """`directories` has the output directory of every machine."""
    machines, racks = _read_machines(scenario, directories)
    if len(jobs := _read_optional(directories, files.JOB_FILE, Job)) != 1:
        raise LabError(f"expected one {files.JOB_FILE} in the directories: count={len(jobs)}")
    job, dataset, node_racks = jobs[0], create_dataset(scenario), get_node_racks(scenario)
    if max(item["start_time"] for item in machines.values()) > job.start_time:
        raise LabError("the job started before every machine recorded")
    stripes = _read_optional(directories, files.STRIPES_FILE, parse_stripe)
    file_log = _merge_file_logs(racks.values())
    checker = create_final_state_checker(
        dataset, [], node_racks, scenario.archive.max_pieces_per_rack
    )
    inventory = _read_all(racks.values(), files.INVENTORY_FILE, parse_stored_file)
    cpu_samples = {
        item["host"]: read_records(path / files.CPU_FILE, CpuSample)
        for path, item in machines.items()
    }
    uploads, reads, final_reads = (
        _read_optional(directories, name, Result)
        for name in (files.UPLOADS_FILE, files.READS_FILE, files.FINAL_READS_FILE)
    )
    wrong_reads = [result for result in reads + final_reads if result.outcome == WRONG]
    violations = [Violation("wrong-bytes", str(result)) for result in wrong_reads]
    violations += [
        Violation("unreadable", str(result)) for result in final_reads if result.outcome == FAILED
    ]
    observations = Observations(
        scenario=scenario,
        dataset=dataset,
        job=job,
        history=[],
        traffic=_merge_traffic(scenario, racks),
        file_log=file_log,
        loaded_blocks=find_placed_blocks(file_log.list_initial_files(), dataset.cold, node_racks),
        stripes_seen=stripes,
        final_state=checker.check_disks(stripes, inventory),
        fired_faults=[],
        corrupted_files=[],
        crashes=_list_crashes(directories),
        job_cpu_s=_sum_cpu_times(cpu_samples.values(), job),
        disk_requests={},
        cpu_samples=cpu_samples,
        rack_machines={rack: machines[path]["host"] for rack, path in racks.items()},
    )
    phases = _summarize_reads(reads, job)
    # A gateway on a rack's machine competes with its nodes for processors and the network.
    separate_reads = _read_optional(set(machines) - set(racks.values()), files.READS_FILE, Result)
    return build_report(observations, violations) | {
        "scenario": scenario.name,
        "seed": scenario.seed,
        "read_p99_ms": {phase: summary["p99_ms"] for phase, summary in phases.items()},
        "reads": phases,
        "separate_gateway_reads": _summarize_reads(separate_reads, job),
        "puts": {"load": _summarize_results(uploads)},
        "read_errors": sum(result.outcome == FAILED for result in reads + final_reads),
        "write_errors": sum(result.outcome != OK for result in uploads),
        "final_read_count": len(final_reads),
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
    reads = _read_optional(directories, files.READS_FILE, Result)
    reports = []
    for index, loss in enumerate(losses):
        report = summarize_rebuild(scenario, file_log, traffic, loss, losses[:index])
        start_time = report["rebuild"].get("start_time", loss.start_time)
        periods = {
            "before": (losses[0].start_time - _REFERENCE_PERIOD_S, losses[0].start_time),
            REBUILD_PHASE: (start_time, start_time + (report["rebuild_s"] or 0)),
        }
        report["reads"] = _summarize_periods(reads, periods)
        report["wrong_reads"] = sum(read.outcome == WRONG for read in reads)
        report["read_errors"] = sum(read.outcome == FAILED for read in reads)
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


def _list_crashes(directories: Iterable[Path]) -> list[str]:
    samples = _read_all(directories, files.METRICS_FILE, MetricsSample)
    names = {sample.process for sample in samples if sample.text is None}
    return [f"{name} refused a connection to its metrics port" for name in sorted(names)]


def _sum_cpu_times(machines: Iterable[Sequence[CpuSample]], job: Job) -> dict[str, float]:
    increases = [
        measure_increase(samples, lambda sample: sample.roles, job.start_time, job.end_time)
        for samples in machines
    ]
    return {role: sum(item.get(role, 0) for item in increases) for role in ROLE_PORTS}


def _summarize_results(results: Sequence[Result]) -> dict[str, Any]:
    summary = summarize_latencies(
        [result.latency_ms if result.outcome == OK else math.inf for result in results]
    )
    summary["client_lag_p99_ms"] = summarize_latencies([item.lag_ms for item in results])["p99_ms"]
    return summary


def _summarize_reads(reads: Sequence[Result], job: Job) -> dict[str, Any]:
    periods = {
        "before": (job.start_time - _REFERENCE_PERIOD_S, job.start_time),
        "during": (job.start_time, job.end_time),
        "after": (job.end_time, math.inf),
    }
    return _summarize_periods(reads, periods)


def _summarize_periods(
    reads: Sequence[Result], periods: dict[str, tuple[float, float]]
) -> dict[str, Any]:
    return {
        phase: _summarize_results([read for read in reads if start <= read.due_time < end])
        for phase, (start, end) in periods.items()
    }
