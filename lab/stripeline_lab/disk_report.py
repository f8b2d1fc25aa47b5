"""The report's figures on disks, from the request logs of the emulated disks."""

import math
from collections.abc import Mapping
from typing import Any

import numpy as np
import numpy.typing as npt

from .emulated_disk import READ, WRITE, Requests
from .scenario import Scenario

_STORED_BYTES_PER_ARCHIVED_BYTE = 1.4
_PEAK_WINDOW_S = 5.0
# In the order of GetIoClass in lab/emulated_disk/caller.cc.
IO_CLASSES = ("archival", "customer_read", "customer_write", "repair", "scrub")


def select_class(requests: Requests, io_class: str) -> Requests:
    selected: Requests = requests[requests["io_class"] == IO_CLASSES.index(io_class)]
    return selected


def select_period(requests: Requests, start_time: float, end_time: float) -> Requests:
    arrival_times = requests["arrival_time"]
    return requests[(start_time <= arrival_times) & (arrival_times < end_time)]


def sum_service_time(requests: Requests) -> float:
    return float((requests["end_time"] - requests["start_time"]).sum())


def compute_peak_utilization(requests: Requests) -> float:
    """Returns the largest part of any 5 s window in which one disk served `requests`."""
    if len(requests) == 0:
        return 0.0
    starts, ends = requests["start_time"], requests["end_time"]
    totals = np.cumsum(ends - starts)
    times = np.column_stack([starts, ends]).ravel()
    busy_s = np.column_stack([totals - (ends - starts), totals]).ravel()
    # A busiest window can always be moved until it starts with a request.
    window_busy_s = np.interp(starts + _PEAK_WINDOW_S, times, busy_s) - busy_s[::2]
    return float(window_busy_s.max()) / _PEAK_WINDOW_S


def compute_disk_bound(scenario: Scenario, archived_bytes: int) -> float:
    """A rack without a disk model has unlimited disks, which makes the bound 0."""
    bytes_per_s = sum(
        len(rack.node_names) * rack.disks_per_node * rack.disk_model.bytes_per_s
        if rack.disk_model
        else math.inf
        for rack in scenario.racks
    )
    share = scenario.archive.disk_share
    return _STORED_BYTES_PER_ARCHIVED_BYTE * archived_bytes / (share * bytes_per_s)


def _sum_bytes(requests: Requests, operation: int) -> int:
    byte_counts: npt.NDArray[np.uint32] = requests["byte_count"]
    return int(byte_counts[requests["operation"] == operation].sum(dtype=np.int64))


def _describe_class(requests: Requests, total_disk_s: float) -> dict[str, Any]:
    return {
        "utilization": round(sum_service_time(requests) / total_disk_s, 4),
        "requests": len(requests),
        "accesses": int(requests["access_count"].sum(dtype=np.int64)),
        "read_bytes": _sum_bytes(requests, READ),
        "written_bytes": _sum_bytes(requests, WRITE),
    }


def summarize_disks(
    scenario: Scenario,
    requests_by_disk: Mapping[str, Requests],
    archived_bytes: int,
    job_period: tuple[float, float],
    read_times: list[float],
) -> dict[str, Any]:
    """`read_times` holds the start of each customer read before archival."""
    if not any(rack.disk_model for rack in scenario.racks):
        return {}
    requests = np.concatenate(list(requests_by_disk.values()))
    job_requests = select_period(requests, *job_period)
    elapsed_s = job_period[1] - job_period[0]
    archival_requests = {
        name: select_class(select_period(disk_requests, *job_period), "archival")
        for name, disk_requests in requests_by_disk.items()
    }
    peaks = {name: compute_peak_utilization(items) for name, items in archival_requests.items()}
    peak_disk = max(peaks, key=lambda name: peaks[name])
    classes = {
        io_class: _describe_class(select_class(job_requests, io_class), elapsed_s * len(peaks))
        for io_class in IO_CLASSES
    }
    # Whatever their class, so that the figure does not depend on the product's labels.
    reads = select_period(requests, min(read_times, default=0), max(read_times, default=0))
    access_count = int(reads["access_count"][reads["operation"] == READ].sum(dtype=np.int64))
    bound_s = compute_disk_bound(scenario, archived_bytes)
    share = scenario.archive.disk_share
    busiest_s = max(map(sum_service_time, archival_requests.values()))
    return {
        "disk_bound_s": round(bound_s, 3),
        "disk_bound_ratio": round(elapsed_s / bound_s, 4) if bound_s else None,
        "disk_peak_ratio": round(peaks[peak_disk] / share, 4),
        "disk_peak_disk": peak_disk,
        "disk_busiest_mean_share_use": round(busiest_s / elapsed_s / share, 4),
        "disk_read_ratio": round(classes["archival"]["read_bytes"] / archived_bytes, 4)
        if archived_bytes
        else None,
        "disk_accesses_per_read": round(access_count / len(read_times), 4) if read_times else None,
        "disk_classes": classes,
        "disk_emulator_lag_p99_ms": round(
            float(np.quantile(requests["reply_lag_s"], 0.99)) * 1e3, 2
        )
        if len(requests)
        else None,
    }
