"""Measures the rebuild after a permanent loss of nodes, from file events and packet counts."""

import time
import tomllib
from collections import defaultdict
from collections.abc import Collection, Sequence
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np

from .admin import ClusterAdmin
from .errors import LabError
from .file_events import CREATED, INITIAL, FileLog
from .linux import run_command
from .scenario import Scenario
from .traffic import INTERVAL_S, REPAIR, Traffic

REBUILD_PHASE = "rebuild"
REBUILD_KEYS = ("rebuild_s", "rebuild_bound_s", "rebuild_bound_ratio", "repair_crossings_per_byte")

# The crossings of a rebuilt byte in the layout 3+3+3+3+2.
_RACK_LOSS_CROSSING_COUNT = 3.4
_NODE_LOSS_CROSSING_COUNT = 3.1
_DEFAULT_URGENT_REPAIR_SHARE = 0.5
_DETECTION_S = 5
# Scrub requests and deletes use the repair port too, but far less than this part of its peak.
_START_RATE_FRACTION = 0.05


class Loss(NamedTuple):
    targets: Sequence[str]  # Racks and nodes.
    start_time: float
    end_time: float  # When the product had replaced all their copies, or had given up.
    repair_share: float
    failure: str


class RebuiltFile(NamedTuple):
    time: float
    length: int
    is_decoded: bool  # No other file held its block.


def list_target_nodes(scenario: Scenario, targets: Collection[str]) -> set[str]:
    return {
        node
        for rack in scenario.racks
        for node in rack.node_names
        if node in targets or rack.name in targets
    }


def wait_for_rebuild(
    admin: ClusterAdmin, targets: Sequence[str], start_time: float, timeout_s: float
) -> Loss:
    """Drains the dead `targets`, which skips the repair delay, and waits until they are drained."""
    # A drain of nodes that still count as running would try to copy from them.
    time.sleep(max(start_time + _DETECTION_S - time.time(), 0))
    failure = ""
    try:
        for is_awaited in (False, True):
            for target in targets:
                command = admin.build_command("drain", target) + ["--no-wait"] * (not is_awaited)
                run_command(["timeout", str(timeout_s), *command])
    except LabError as error:
        failure = str(error)
    config = tomllib.loads(Path(admin.description["config"]).read_text())
    share = config.get("archive", {}).get("repair_share", _DEFAULT_URGENT_REPAIR_SHARE)
    return Loss(targets, start_time, time.time(), share, failure)


def list_rebuilt_files(
    log: FileLog, loss: Loss, lost_nodes: Collection[str], earlier_lost_nodes: Collection[str]
) -> list[RebuiltFile]:
    """Returns a new file for each lost one whose block got any. Prefers those that were kept."""
    lost_counts: dict[tuple[str, str], int] = defaultdict(int)
    surviving_counts: dict[tuple[str, str], int] = defaultdict(int)
    new_files = {}
    deleted_keys = set()
    for event in log.events:
        if event.node in earlier_lost_nodes or event.time > loss.end_time:
            continue
        file = log.files[event.key]
        if event.kind == CREATED and event.time > loss.start_time and event.node not in lost_nodes:
            is_decoded = surviving_counts[file.block] == 0
            new_files[event.key] = RebuiltFile(event.time, file.length, is_decoded)
        is_added = event.kind in (INITIAL, CREATED)
        counts = lost_counts if event.node in lost_nodes else surviving_counts
        counts[file.block] += 1 if is_added else -1
        if not is_added:
            deleted_keys.add(event.key)
    rebuilt_files = []
    for key in sorted(new_files, key=lambda key: (key in deleted_keys, new_files[key].time)):
        if lost_counts[block := log.files[key].block] > 0:
            lost_counts[block] -= 1
            rebuilt_files.append(new_files[key])
    return rebuilt_files


def summarize_rebuild(
    scenario: Scenario,
    log: FileLog,
    traffic: Traffic,
    loss: Loss,
    earlier_losses: Sequence[Loss] = (),
) -> dict[str, Any]:
    """Returns the report's keys on a rebuild. The figures are None if it failed or was empty."""
    lost_nodes = list_target_nodes(scenario, loss.targets)
    earlier_nodes = list_target_nodes(
        scenario, [t for item in earlier_losses for t in item.targets]
    )
    files = list_rebuilt_files(log, loss, lost_nodes, earlier_nodes)
    piece_bytes = sum(file.length for file in files if file.is_decoded)
    replica_bytes = sum(file.length for file in files) - piece_bytes
    details = {
        "targets": list(loss.targets),
        "failure": loss.failure,
        "piece_bytes": piece_bytes,
        "replica_bytes": replica_bytes,
    }
    if loss.failure or not files:
        return dict.fromkeys(REBUILD_KEYS) | {"rebuild": details}

    end_time = max(file.time for file in files)
    first_interval = traffic.get_interval(loss.start_time)
    intervals = slice(first_interval, traffic.get_interval(end_time) + 1)
    uplinks = traffic.list_uplink_indexes("out")
    series = traffic.repair_payload_bytes[intervals, uplinks].sum(axis=1, dtype=np.int64)
    first_interval += int(np.argmax(series >= _START_RATE_FRACTION * series.max()))
    start_time = traffic.start_time + first_interval * INTERVAL_S

    racks = [rack for rack in scenario.racks if set(rack.node_names) - lost_nodes - earlier_nodes]
    total_cap = loss.repair_share * sum(rack.uplink_bytes_per_s for rack in racks)
    is_rack_lost = any(set(rack.node_names) <= lost_nodes for rack in scenario.racks)
    crossing_count = _RACK_LOSS_CROSSING_COUNT if is_rack_lost else _NODE_LOSS_CROSSING_COUNT
    bound_s = (crossing_count * piece_bytes + replica_bytes) / total_cap
    rebuild_s = end_time - start_time

    times = sorted(file.time - start_time for file in files)
    wire_bytes = traffic.wire_bytes[first_interval : intervals.stop, REPAIR][:, uplinks]
    details |= {
        "start_time": start_time,
        "first_repair_s": round(start_time - loss.start_time, 1),
        "half_s": round(times[len(times) // 2], 2),
        "ninety_percent_s": round(times[len(times) * 9 // 10], 2),
        "mean_cap_use": round(int(wire_bytes.sum(dtype=np.int64)) / total_cap / rebuild_s, 3),
    }
    crossings = int(series.sum()) / (piece_bytes + replica_bytes)
    figures = (rebuild_s, bound_s, rebuild_s / bound_s, crossings)
    return {key: round(value, 3) for key, value in zip(REBUILD_KEYS, figures)} | {
        "rebuild": details
    }
