"""Where a job's time went, from packet counts, file events and processor counters."""

from collections.abc import Collection, Iterable, Mapping, Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np
import numpy.typing as npt

from .cpu_usage import CpuSample, measure_increase
from .file_events import CREATED, DELETED, FileEvent
from .scenario import Rack
from .traffic import ARCHIVAL, INTERVAL_S, Traffic

_REFERENCE_PERIOD_S = 10.0
_LISTED_THREAD_COUNT = 8
_LISTED_RACK_COUNT = 6
_TIMELINE_STEP_COUNT = 20
# A last rack had more work if its own bytes need this part of its time at its cap.
_OWN_WORK_FRACTION = 0.8
# It is a slower machine if this part of its processor time was stolen, or so little was idle.
_SLOW_STEAL_FRACTION, _SLOW_IDLE_FRACTION = 0.3, 0.1


@dataclass(frozen=True)
class JobTimeline:
    start_time: float
    elapsed_s: float
    bound_s: float
    racks: Sequence[Rack]
    caps: Mapping[str, float]  # Of each rack's uplink.
    traffic: Traffic
    file_events: Sequence[FileEvent]
    reclaimed_blocks: Sequence[tuple[float, int]]  # When each was down to one file, and its size.
    cpu_samples: Mapping[str, Sequence[CpuSample]]  # By machine.
    rack_machines: Mapping[str, str]
    fault_targets: Collection[str]

    def accumulate_bytes(self, direction: str) -> dict[str, npt.NDArray[np.int64]]:
        """Returns each uplink's archival bytes by the end of each interval of the job."""
        first = self.traffic.get_interval(self.start_time)
        last = self.traffic.get_interval(self.start_time + self.elapsed_s)
        series = self.traffic.wire_bytes[first : last + 1, ARCHIVAL]
        return {
            self.traffic.links[index].owner: np.cumsum(series[:, index], dtype=np.int64)
            for index in self.traffic.list_uplink_indexes(direction)
        }

    def measure_cpu_states(self, machine: str, duration_s: float) -> dict[str, float]:
        """Returns each state's fraction of the processor time in the job's first `duration_s`."""
        seconds = measure_increase(
            self.cpu_samples[machine],
            lambda sample: sample.states,
            self.start_time,
            self.start_time + duration_s,
        )
        return {state: value / (sum(seconds.values()) or 1) for state, value in seconds.items()}


def build_time_breakdown(job: JobTimeline) -> dict[str, Any] | None:
    """Returns None if nothing was archived."""
    if not job.reclaimed_blocks:
        return None
    totals = {direction: job.accumulate_bytes(direction) for direction in ("out", "in")}
    moved = {name: totals["out"][name] + totals["in"][name] for name in totals["out"]}
    finish_times = _find_progress_times(moved, 0.99)
    phases = {
        "first_bytes_moved": _find_progress_times(moved, 0.01),
        "99_percent_moved": finish_times,
        "last_file_stored": _find_last_event_times(job, CREATED),
        "last_spare_deleted": _find_last_event_times(job, DELETED),
    }
    cutoff_s = _summarize_times(finish_times.values()).get("p90_s", job.elapsed_s)
    rate = _measure_middle_rate(job.reclaimed_blocks)
    bound_rate = sum(size for _, size in job.reclaimed_blocks) / job.bound_s
    return {
        "elapsed_s": round(job.elapsed_s, 3),
        "bound_s": round(job.bound_s, 3),
        "middle_rate_bytes_s": rate and round(rate),
        "middle_rate_ratio": rate and round(rate / bound_rate, 3),
        "phases": {name: _summarize_times(times.values()) for name, times in phases.items()},
        "rack_groups": [
            _describe_rack_group(job, cap, totals, cutoff_s)
            for cap in sorted(set(job.caps.values()), reverse=True)
        ],
        "uplink_use_timeline": _list_uplink_uses(job, totals["out"]),
        **_describe_processors(job),
        "last_racks": [
            _describe_last_rack(job, name, finish_times[name], totals)
            for name in sorted(finish_times, key=finish_times.__getitem__, reverse=True)
        ][:_LISTED_RACK_COUNT],
    }


def _find_progress_times(
    totals: Mapping[str, npt.NDArray[np.int64]], fraction: float
) -> dict[str, float]:
    return {
        name: (int(np.searchsorted(series, fraction * series[-1])) + 1) * INTERVAL_S
        for name, series in totals.items()
        if series[-1]
    }


def _find_last_event_times(job: JobTimeline, kind: str) -> dict[str, float]:
    racks = {node: rack.name for rack in job.racks for node in rack.node_names}
    return {
        racks[event.node]: event.time - job.start_time
        for event in job.file_events
        if event.kind == kind and 0 <= event.time - job.start_time <= job.elapsed_s
    }


def _summarize_times(times: Collection[float]) -> dict[str, float]:
    if not times:
        return {}
    values = np.percentile(list(times), (50, 90, 100)).round(2).tolist()
    return dict(zip(("p50_s", "p90_s", "last_s"), values))


def _measure_middle_rate(blocks: Iterable[tuple[float, int]]) -> float | None:
    """Returns the rate from 10% to 90% of the bytes."""
    times, sizes = np.array(sorted(blocks)).T
    totals = np.cumsum(sizes)
    first_time, last_time = np.interp([0.1 * totals[-1], 0.9 * totals[-1]], totals, times)
    return float(0.8 * totals[-1] / (last_time - first_time)) if last_time > first_time else None


def _describe_rack_group(
    job: JobTimeline,
    cap: float,
    totals: Mapping[str, Mapping[str, npt.NDArray[np.int64]]],
    cutoff_s: float,
) -> dict[str, Any]:
    """Describes the racks that have `cap`, until 90% of all racks have moved their bytes."""
    names = [name for name in job.caps if job.caps[name] == cap]
    machines = {job.rack_machines[name] for name in names}
    states = [job.measure_cpu_states(machine, cutoff_s) for machine in machines]
    uses = {}
    for direction, series in totals.items():
        count = min(round(cutoff_s / INTERVAL_S), len(series[names[0]]))
        rates = [series[name][count - 1] / (count * INTERVAL_S) / cap for name in names]
        values = np.percentile(rates, (0, 50, 100)).round(3).tolist()
        uses[direction] = dict(zip(("min", "median", "max"), values))
    return {
        "rack_count": len(names),
        "cap_bytes_s": round(cap),
        "cpu": {key: round(float(np.mean([item[key] for item in states])), 3) for key in states[0]},
        "max_steal": round(max(item["steal"] for item in states), 3),
        "cap_use": uses,
    }


def _list_uplink_uses(job: JobTimeline, sent: Mapping[str, npt.NDArray[np.int64]]) -> list[float]:
    """Returns the use of all uplinks' caps together, in equal steps of the job."""
    totals = np.append(0, np.sum(list(sent.values()), axis=0))
    limits = np.linspace(0, len(totals) - 1, _TIMELINE_STEP_COUNT + 1)
    rates = np.diff(np.interp(limits, range(len(totals)), totals)) / (limits[1] * INTERVAL_S)
    return [round(float(rate) / sum(job.caps.values()), 2) for rate in rates]


def _measure_cores(job: JobTimeline, field: str, start_s: float, end_s: float) -> dict[str, float]:
    """Returns the mean cores of each counter of a CpuSample field, summed over the machines."""
    cores: dict[str, float] = {}
    for samples in job.cpu_samples.values():
        start_time = max(job.start_time + start_s, samples[0].time)
        end_time = job.start_time + end_s
        increases = measure_increase(
            samples, lambda sample: dict(getattr(sample, field)), start_time, end_time
        )
        for name, seconds in increases.items():
            cores[name] = cores.get(name, 0) + seconds / max(end_time - start_time, INTERVAL_S)
    return cores


def _describe_processors(job: JobTimeline) -> dict[str, Any]:
    result: dict[str, Any] = {}
    for key, field in (("cores_by_role", "roles"), ("cores_by_thread", "threads")):
        before = _measure_cores(job, field, -_REFERENCE_PERIOD_S, 0)
        during = _measure_cores(job, field, 0, job.elapsed_s)
        names = sorted(during, key=during.__getitem__, reverse=True)
        # Of the many gateways, only the busiest thread is listed.
        other_gateways = [name for name in names if name.startswith("gateway") and "/" in name][1:]
        result[key] = {
            name: {"before": round(before[name], 2), "during": round(during[name], 2)}
            for name in [name for name in names if name not in other_gateways][
                :_LISTED_THREAD_COUNT
            ]
        }
    result["other_machines_steal"] = {
        machine: round(job.measure_cpu_states(machine, job.elapsed_s)["steal"], 3)
        for machine in job.cpu_samples
        if machine not in job.rack_machines.values()
    }
    return result


def _describe_last_rack(
    job: JobTimeline,
    name: str,
    finish_s: float,
    totals: Mapping[str, Mapping[str, npt.NDArray[np.int64]]],
) -> dict[str, Any]:
    own_work_s = max(int(series[name][-1]) for series in totals.values()) / job.caps[name]
    states = job.measure_cpu_states(job.rack_machines[name], finish_s)
    if any(target == name or target.startswith(f"{name}n") for target in job.fault_targets):
        cause = "a fault"
    elif own_work_s >= _OWN_WORK_FRACTION * finish_s:
        cause = "more work"
    elif states["steal"] >= _SLOW_STEAL_FRACTION or states["idle"] <= _SLOW_IDLE_FRACTION:
        cause = "a slower machine"
    else:
        cause = "waiting for others"
    return {
        "rack": name,
        "finish_s": round(finish_s, 2),
        "own_work_s": round(own_work_s, 2),
        "steal": round(states["steal"], 3),
        "cause": cause,
    }
