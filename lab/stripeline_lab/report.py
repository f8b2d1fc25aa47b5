"""Turns the observations of a run into its report (docs/lab.md)."""

import itertools
import json
import math
from collections import Counter
from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np

from .admin import Stripe
from .bound import (
    Outage,
    PlacedBlock,
    compute_fixed_stripe_bound,
    compute_locality_bound,
    compute_rack_caps,
    extend_bound,
)
from .checks import Violation
from .checks.cap import check_cap, sum_windows
from .checks.coverage import Coverage
from .checks.final_state import FinalState
from .checks.reed_solomon import DATA_COUNT
from .checks.survival import ResolvedStripe, check_survival, compute_live_intervals, resolve_stripes
from .cpu_usage import CpuSample
from .dataset import Dataset
from .disk_report import summarize_disks
from .emulated_disk import Requests
from .errors import LabError
from .faults import FiredFault, list_lost_targets
from .file_events import CREATED, INITIAL, FileLog
from .history import Operation
from .job import Job
from .rebuild import REBUILD_PHASE, list_target_nodes
from .resource_bound import compute_resource_bound
from .scenario import Scenario
from .time_breakdown import JobTimeline, build_time_breakdown
from .traffic import ARCHIVAL, INTERVAL_S, INTERVALS_PER_S, Traffic
from .verification import check_clients, summarize_checks, summarize_latency
from .workload import ARCHIVAL_PHASE, WARM_UP_PHASE, get_burst_factor

_PHASES = ("before", ARCHIVAL_PHASE, "after")
_BOTTLENECK_COUNT = 10
_RECOVERED_FRACTION = 0.9
_BASELINE_S = 3
_DETECTION_S = 5
_FAULT_REACTION_S = 2
_OUTAGE_KINDS = ("kill", "pause", "partition", "wipe", "rollback")
_DIP_HORIZON_S = 4  # Longer than a grant's lease, after which a lost archiver shows.


@dataclass(frozen=True)
class Observations:
    scenario: Scenario
    dataset: Dataset
    job: Job
    history: Sequence[Operation]
    traffic: Traffic
    file_log: FileLog
    loaded_blocks: Mapping[tuple[str, str], PlacedBlock]  # The cold ones.
    stripes_seen: Collection[Stripe]
    final_state: FinalState
    fired_faults: Sequence[FiredFault]
    corrupted_files: Collection[str]
    crashes: Sequence[str]
    job_cpu_s: Mapping[str, float]  # By role.
    disk_requests: Mapping[str, Requests]
    cpu_samples: Mapping[str, Sequence[CpuSample]]  # By machine.
    rack_machines: Mapping[str, str]
    unlisted_stripes: Collection[Stripe] = ()  # Known only from the manifests of their parities.
    clock_tolerance_s: float = 0.0  # Between the clients of `history`.


def get_node_racks(scenario: Scenario) -> dict[str, str]:
    return {node: rack.name for rack in scenario.racks for node in rack.node_names}


def list_link_caps(scenario: Scenario, traffic: Traffic) -> list[float]:
    return [
        (link.link_share or scenario.archive.link_share) * link.bytes_per_s
        for link in traffic.links
    ]


def build_report(run: Observations, other_violations: Sequence[Violation] = ()) -> dict[str, Any]:
    scenario, job, traffic = run.scenario, run.job, run.traffic
    stripes = resolve_stripes([*run.stripes_seen, *run.unlisted_stripes], run.file_log.files)
    archived = Coverage((True, stripe.fragments) for stripe in stripes)
    archived_bytes = archived.count_bytes(run.dataset.cold)
    reclaimed_blocks = _list_reclaimed_blocks(run, stripes)
    end_time = max(reclaimed_blocks)[0] if reclaimed_blocks and not job.failure else job.end_time
    elapsed_s = end_time - job.start_time
    bound_s = _compute_bound(run, stripes)
    crossing_bytes = int(traffic.archival_payload_bytes[traffic.list_uplink_indexes("out")].sum())
    cap = check_cap(traffic, scenario.archive.link_share, job.share_changes, job.start_time)
    violations = [
        *other_violations,
        *check_clients(run.dataset, run.history, run.clock_tolerance_s),
        *cap.violations,
        *run.final_state.violations,
        *check_survival(
            run.file_log,
            stripes,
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
        "lost_links_bound_s": round(_extend_bound(run, bound_s), 3),
        "resource_bound_s": _compute_resource_bound(run),
        "command_elapsed_s": round(job.end_time - job.start_time, 3),
        "job_failure": job.failure,
        "bottleneck_links": list(link_loads),
        "bottleneck_mean_cap_use": link_loads,
        "crossings_per_stripe": _divide(DATA_COUNT * crossing_bytes, archived_bytes),
        "cap_peak_ratio": math.ceil(cap.peak_ratio * 1e4) / 1e4,
        "cap_peak_link": cap.peak_link,
        "footprint_ratio": _divide(
            run.final_state.archived_allocated_bytes, run.final_state.archived_bytes
        ),
        "live_footprint_ratio": _divide(
            run.final_state.archived_allocated_bytes, run.final_state.live_archived_bytes
        ),
        "cold_object_count": len(run.dataset.cold),
        "cold_block_count": len(run.loaded_blocks),
        **summarize_disks(
            scenario,
            run.disk_requests,
            archived_bytes,
            (job.start_time, job.start_time + elapsed_s),
            [
                operation.start_time
                for operation in _list_requests(run, "get", "before")
                or _list_requests(run, "get", WARM_UP_PHASE)
            ],
        ),
        "unrepaired_files": run.final_state.unrepaired_file_count,
        "max_stripes_in_flight": job.status.get("max_stripes_in_flight"),
        "plan_shapes": job.status.get("plan_shapes"),
        "aborted_attempts": job.status.get("failed_attempts"),
        "cpu_s_per_gb": {
            role: _divide(seconds, archived_bytes / 1e9) for role, seconds in run.job_cpu_s.items()
        },
        **_summarize_reads(run),
        "puts": {phase: summarize_latency(_list_requests(run, "put", phase)) for phase in _PHASES},
        "faults_fired": [_describe_fault(run, fault) for fault in run.fired_faults],
        **summarize_checks(run.history, violations),
        "time_breakdown": build_time_breakdown(
            JobTimeline(
                job.start_time,
                elapsed_s,
                bound_s,
                scenario.racks,
                compute_rack_caps(scenario),
                traffic,
                run.file_log.events,
                reclaimed_blocks,
                run.cpu_samples,
                run.rack_machines,
                [target for fault in run.fired_faults for target in fault.targets],
            )
        ),
        "start_time": job.start_time,
        "job": job.status,
        "archive_report": job.archive_report,
    }
    if scenario.archive.window_s is not None:
        report["window_met"] = not job.failure and elapsed_s <= scenario.archive.window_s
    return report


def write_report(path: Path, report: dict[str, Any]) -> None:
    """Writes infinity as 1e999, which is valid JSON and which parsers read as infinity."""
    path.write_text(json.dumps(report, indent=2).replace(": Infinity", ": 1e999") + "\n")


def _divide(numerator: float, denominator: float) -> float | None:
    return round(numerator / denominator, 4) if denominator else None


def _list_data_blocks(run: Observations, stripe: ResolvedStripe) -> list[tuple[str, str]]:
    return [run.file_log.files[keys[0]].block for keys in stripe.pieces[:DATA_COUNT] if keys]


def find_reclaim_times(
    log: FileLog, stripes: Collection[Stripe], lost_nodes: Collection[str] = ()
) -> dict[tuple[str, str], float]:
    """Returns when the unlink of a spare first left each block with at most one file.

    The files of `lost_nodes` do not count, nor do new files that stay but are no stripe's piece:
    hot replicas, and quarantined outputs of aborted attempts. If such an output is deleted last,
    the last unlink of a loaded file counts.
    """
    file_counts: Counter[tuple[str, str]] = Counter()
    reclaim_times: dict[tuple[str, str], float] = {}
    # If a spare is on a failed disk, it is the one file left when compaction retires the piece.
    kept_files = {piece.key for stripe in stripes for piece in stripe.pieces}
    counted_files = kept_files | {event.key for event in log.events if event.kind != CREATED}
    loaded_files = {event.key for event in log.events if event.kind == INITIAL}
    unlink_times: dict[tuple[str, str], float] = {}
    for event in log.events:
        if event.node in lost_nodes or event.key not in counted_files:
            continue
        block = log.files[event.key].block
        if event.kind in (INITIAL, CREATED):
            file_counts[block] += 1
            continue
        file_counts[block] -= 1
        if event.key in loaded_files:
            unlink_times[block] = event.time
        if file_counts[block] <= 1 and event.key not in kept_files:
            reclaim_times.setdefault(block, unlink_times.get(block, event.time))
    return reclaim_times


def _list_reclaimed_blocks(
    run: Observations, stripes: Sequence[ResolvedStripe]
) -> list[tuple[float, int]]:
    """Returns when each block was down to one file (else the job's end), and its size."""
    lost_nodes = list_target_nodes(run.scenario, list_lost_targets(run.fired_faults))
    reclaim_times = find_reclaim_times(run.file_log, run.stripes_seen, lost_nodes)
    blocks = {block for stripe in stripes for block in _list_data_blocks(run, stripe)}
    return [
        (reclaim_times.get(block, run.job.end_time), run.loaded_blocks[block].size)
        for block in blocks & run.loaded_blocks.keys()
    ]


def _compute_bound(run: Observations, stripes: Sequence[ResolvedStripe]) -> float:
    caps = compute_rack_caps(run.scenario)
    if run.scenario.archive.stripe_policy == "locality":
        return compute_locality_bound(run.loaded_blocks.values(), caps)
    members = [
        [run.loaded_blocks[block] for block in blocks if block in run.loaded_blocks]
        for blocks in (_list_data_blocks(run, stripe) for stripe in stripes)
    ]
    return compute_fixed_stripe_bound(filter(None, members), caps)


def _extend_bound(run: Observations, bound_s: float) -> float:
    """Returns the bound when the uplink of a rack carries nothing while the rack is down."""
    start_time = run.job.start_time
    outages = [
        Outage(target, fault.start_time - start_time, (fault.end_time or math.inf) - start_time)
        for fault in run.fired_faults
        if fault.kind in _OUTAGE_KINDS
        for target in fault.targets
    ]
    return extend_bound(bound_s, compute_rack_caps(run.scenario), outages)


def _compute_resource_bound(run: Observations) -> float | None:
    """Returns None without GLPK, or if the blocks cannot form stripes."""
    try:
        return round(compute_resource_bound(run.scenario, list(run.loaded_blocks.values())), 3)
    except (LabError, FileNotFoundError):
        return None


def _compute_link_loads(run: Observations, elapsed_s: float) -> dict[str, float]:
    """Returns the mean use of the cap on the most loaded links, most loaded first."""
    totals = run.traffic.wire_bytes[:, ARCHIVAL].sum(axis=0, dtype=np.int64)
    loads = totals / np.array(list_link_caps(run.scenario, run.traffic)) / elapsed_s
    return {
        run.traffic.links[index].name: round(float(loads[index]), 3)
        for index in np.argsort(-loads)[:_BOTTLENECK_COUNT]
    }


def _list_requests(run: Observations, kind: str, phase: str) -> list[Operation]:
    return [
        operation
        for operation in run.history
        if operation.kind == kind and operation.phase == phase
    ]


def summarize_outside_faults(
    operations: Sequence[Operation], faults: Sequence[FiredFault]
) -> dict[str, Any]:
    """Omits the requests that were due in the first _FAULT_REACTION_S of any fault."""
    times = np.array([operation.scheduled_time for operation in operations])
    is_included = np.ones(len(times), bool)
    for fault in faults:
        is_included &= (times < fault.start_time) | (times >= fault.start_time + _FAULT_REACTION_S)
    return summarize_latency(list(itertools.compress(operations, is_included)))


def _summarize_reads(run: Observations) -> dict[str, Any]:
    reads = {phase: _list_requests(run, "get", phase) for phase in _PHASES}
    if rebuild_reads := _list_requests(run, "get", REBUILD_PHASE):
        reads[REBUILD_PHASE] = rebuild_reads
    details = {phase: summarize_latency(operations) for phase, operations in reads.items()}
    for phase, operations in reads.items():
        if not operations or not run.scenario.reads:
            continue
        lags = [operation.start_time - operation.scheduled_time for operation in operations]
        details[phase]["client_lag_p99_ms"] = round(float(np.quantile(lags, 0.99)) * 1000, 2)
        if phase == ARCHIVAL_PHASE and run.fired_faults:
            details[phase]["outside_faults"] = summarize_outside_faults(
                operations, run.fired_faults
            )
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

    def summarize_requests(kind: str, start_time: float) -> dict[str, Any]:
        return summarize_latency(
            [
                operation
                for operation in run.history
                if start_time <= operation.scheduled_time < end_time
                and (operation.kind, operation.phase) == (kind, ARCHIVAL_PHASE)
            ]
        )

    return {
        "kind": fault.kind,
        "targets": fault.targets,
        "at_s": round(fault.start_time - run.job.start_time, 2),
        "undone_at_s": fault.end_time and round(fault.end_time - run.job.start_time, 2),
        "stripes_in_flight": fault.stripes_in_flight,
        "recovery_s": measure_recovery(run.traffic, fault.start_time),
        "reads": summarize_requests("get", fault.start_time),
        "puts": summarize_requests("put", fault.start_time),
        "puts_after_5_s": summarize_requests("put", fault.start_time + _DETECTION_S),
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
