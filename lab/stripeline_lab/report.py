"""Turns the observations of a run into its report (docs/lab.md)."""

import json
import math
from collections import Counter, defaultdict
from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np

from .admin import Stripe
from .bound import compute_dictated_bound, compute_locality_bound, compute_rack_caps
from .checks import Violation
from .checks.cap import ShareChange, check_cap, sum_windows
from .checks.final_state import FinalState
from .checks.reed_solomon import DATA_COUNT
from .checks.survival import check_survival, compute_live_intervals, resolve_stripe_tags
from .dataset import Dataset, Value
from .disk_report import summarize_disks
from .emulated_disk import Requests
from .faults import FiredFault
from .file_events import CREATED, INITIAL, FileEvent
from .history import Operation
from .scenario import Scenario
from .traffic import ARCHIVAL, INTERVAL_S, INTERVALS_PER_S, Traffic
from .verification import check_clients, summarize_checks, summarize_latency
from .workload import ARCHIVAL_PHASE, WARM_UP_PHASE, get_burst_factor

_BOTTLENECK_COUNT = 10
_RECOVERED_FRACTION = 0.9
_BASELINE_S = 3
_DIP_HORIZON_S = 4  # Longer than a grant's lease, after which a lost archiver shows.


@dataclass(frozen=True)
class Job:
    """One `stripeline archive run`, as seen from outside."""

    start_time: float
    end_time: float
    failure: str  # Empty if the command succeeded.
    status: dict[str, Any]  # The command's own JSON output.
    share_changes: Sequence[ShareChange]


@dataclass(frozen=True)
class Observations:
    scenario: Scenario
    dataset: Dataset
    job: Job
    history: Sequence[Operation]
    traffic: Traffic
    file_events: Sequence[FileEvent]
    stripes_seen: Collection[Stripe]
    final_state: FinalState
    fired_faults: Sequence[FiredFault]
    corrupted_files: Collection[str]
    crashes: Sequence[str]
    disk_requests: Mapping[str, Requests]


def get_node_racks(scenario: Scenario) -> dict[str, str]:
    return {node: rack.name for rack in scenario.racks for node in rack.node_names}


def list_link_caps(scenario: Scenario, traffic: Traffic) -> list[float]:
    return [
        (link.link_share or scenario.archive.link_share) * link.bytes_per_s
        for link in traffic.links
    ]


def build_report(run: Observations) -> dict[str, Any]:
    scenario, job, traffic = run.scenario, run.job, run.traffic
    stripe_tags = resolve_stripe_tags(run.stripes_seen, run.file_events)
    archived_tags = {tag for tags in stripe_tags for tag in tags[:DATA_COUNT]}
    archived_values = [value for value in run.dataset.cold if value.tag in archived_tags]
    archived_bytes = sum(value.size for value in archived_values)
    stored_bytes = sum(
        value.size for members in run.final_state.stripe_members for value in members
    )
    elapsed_s = _find_reclaim_time(run, archived_values) - job.start_time
    bound_s = _compute_bound(run)
    crossing_bytes = int(traffic.archival_payload_bytes[traffic.list_uplink_indexes("out")].sum())
    cap = check_cap(traffic, scenario.archive.link_share, job.share_changes, job.start_time)
    violations = [
        *check_clients(run.dataset, run.history),
        *cap.violations,
        *run.final_state.violations,
        *check_survival(
            run.file_events,
            stripe_tags,
            compute_live_intervals(run.dataset.list_values(), run.history),
            get_node_racks(scenario),
            run.corrupted_files,
        ),
        *(Violation("crash", crash) for crash in run.crashes),
    ]
    if archived_bytes and not crossing_bytes:
        violations.append(Violation("cap", "stripes were committed, but no packet was counted"))
    link_loads = _compute_link_loads(run, elapsed_s)
    report: dict[str, Any] = {
        "cold_bytes": sum(value.size for value in run.dataset.cold),
        "archived_bytes": archived_bytes,
        "elapsed_s": round(elapsed_s, 3),
        "bound_s": round(bound_s, 3),
        "bound_ratio": _divide(elapsed_s, bound_s),
        "command_elapsed_s": round(job.end_time - job.start_time, 3),
        "job_failure": job.failure,
        "bottleneck_links": list(link_loads),
        "bottleneck_mean_cap_use": link_loads,
        "crossings_per_stripe": _divide(DATA_COUNT * crossing_bytes, archived_bytes),
        "cap_peak_ratio": math.ceil(cap.peak_ratio * 1e4) / 1e4,
        "cap_peak_link": cap.peak_link,
        "footprint_ratio": _divide(run.final_state.archived_allocated_bytes, stored_bytes),
        **summarize_disks(
            scenario,
            run.disk_requests,
            archived_bytes,
            (job.start_time, job.start_time + elapsed_s),
            [
                operation.start_time
                for operation in _list_reads(run, "before") or _list_reads(run, WARM_UP_PHASE)
            ],
        ),
        "unrepaired_files": run.final_state.unrepaired_file_count,
        "max_stripes_in_flight": job.status.get("max_stripes_in_flight"),
        "plan_shapes": job.status.get("plan_shapes"),
        **_summarize_reads(run),
        "faults_fired": [_describe_fault(run, fault) for fault in run.fired_faults],
        **summarize_checks(run.history, violations),
        "start_time": job.start_time,
        "job": job.status,
    }
    if scenario.archive.window_s is not None:
        report["window_met"] = not job.failure and elapsed_s <= scenario.archive.window_s
    return report


def write_report(path: Path, report: dict[str, Any]) -> None:
    """Writes infinity as 1e999, which is valid JSON and which parsers read as infinity."""
    path.write_text(json.dumps(report, indent=2).replace(": Infinity", ": 1e999") + "\n")


def _divide(numerator: float, denominator: float) -> float | None:
    return round(numerator / denominator, 4) if denominator else None


def _find_reclaim_time(run: Observations, archived_values: Sequence[Value]) -> float:
    """Returns when the last archived value was first down to one file, else the command's end."""
    file_counts: Counter[int] = Counter()
    reclaim_times: dict[int, float] = {}
    for event in run.file_events:
        if event.kind in (INITIAL, CREATED):
            file_counts[event.tag] += 1
            continue
        file_counts[event.tag] -= 1
        if file_counts[event.tag] <= 1:
            reclaim_times.setdefault(event.tag, event.time)
    if run.job.failure:
        return run.job.end_time
    return max(
        (reclaim_times.get(value.tag, run.job.end_time) for value in archived_values),
        default=run.job.end_time,
    )


def _compute_bound(run: Observations) -> float:
    racks = get_node_racks(run.scenario)
    replica_racks = defaultdict(set)
    loaded_tags = {value.tag for value in run.dataset.list_values()}
    for event in run.file_events:
        if event.kind == INITIAL or (event.kind == CREATED and event.tag not in loaded_tags):
            replica_racks[event.tag].add(racks[event.node])
    caps = compute_rack_caps(run.scenario)
    if run.scenario.archive.stripe_policy == "locality":
        return compute_locality_bound(run.dataset.cold, replica_racks, caps)
    return compute_dictated_bound(run.final_state.stripe_members, replica_racks, caps)


def _compute_link_loads(run: Observations, elapsed_s: float) -> dict[str, float]:
    """Returns the mean use of the cap on the most loaded links, most loaded first."""
    totals = run.traffic.wire_bytes[:, ARCHIVAL].sum(axis=0, dtype=np.int64)
    loads = totals / np.array(list_link_caps(run.scenario, run.traffic)) / elapsed_s
    return {
        run.traffic.links[index].name: round(float(loads[index]), 3)
        for index in np.argsort(-loads)[:_BOTTLENECK_COUNT]
    }


def _list_reads(run: Observations, phase: str) -> list[Operation]:
    return [
        operation
        for operation in run.history
        if operation.kind == "get" and operation.phase == phase
    ]


def _summarize_reads(run: Observations) -> dict[str, Any]:
    reads = {phase: _list_reads(run, phase) for phase in ("before", ARCHIVAL_PHASE, "after")}
    details = {phase: summarize_latency(operations) for phase, operations in reads.items()}
    for phase, operations in reads.items():
        if not operations or not run.scenario.reads:
            continue
        lags = [operation.start_time - operation.scheduled_time for operation in operations]
        details[phase]["client_lag_p99_ms"] = round(float(np.quantile(lags, 0.99)) * 1000, 2)
        if bursts := run.scenario.reads.bursts:
            start_time = min(operation.scheduled_time for operation in operations)
            details[phase]["in_bursts"] = summarize_latency(
                [
                    operation
                    for operation in operations
                    if get_burst_factor(bursts, operation.scheduled_time - start_time) != 1
                ]
            )
    return {
        "read_p99_ms": {phase: summary["p99_ms"] for phase, summary in details.items()},
        "reads": details,
    }


def _describe_fault(run: Observations, fault: FiredFault) -> dict[str, Any]:
    end_time = fault.end_time or run.job.end_time
    return {
        "kind": fault.kind,
        "targets": fault.targets,
        "at_s": round(fault.start_time - run.job.start_time, 2),
        "undone_at_s": fault.end_time and round(fault.end_time - run.job.start_time, 2),
        "stripes_in_flight": fault.stripes_in_flight,
        "recovery_s": measure_recovery(run.traffic, fault.start_time),
        "reads": summarize_latency(
            [
                operation
                for operation in _list_reads(run, ARCHIVAL_PHASE)
                if fault.start_time <= operation.scheduled_time < end_time
            ]
        ),
    }


def measure_recovery(traffic: Traffic, fault_time: float) -> float | None:
    """Returns the time from a fault to the first second with 90% of the earlier archival rate.

    The rate is that of all uplinks together. The result is 0 if it does not dip, and None if it
    does not return, as when the job ends first.
    """
    series = traffic.wire_bytes[:, ARCHIVAL, traffic.list_uplink_indexes("out")].sum(axis=1)
    fault_interval = traffic.get_interval(fault_time)
    baseline = series[max(fault_interval - _BASELINE_S * INTERVALS_PER_S, 0) : fault_interval]
    if not baseline.any():
        return None
    threshold = _RECOVERED_FRACTION * baseline.mean() * INTERVALS_PER_S
    is_low = sum_windows(series)[fault_interval:] < threshold
    dips = np.flatnonzero(is_low[: _DIP_HORIZON_S * INTERVALS_PER_S])
    if len(dips) == 0:
        return 0.0
    recoveries = np.flatnonzero(~is_low[dips[-1] :])
    return round(float(dips[-1] + recoveries[0]) * INTERVAL_S, 1) if len(recoveries) else None
