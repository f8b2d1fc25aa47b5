"""Samples what a machine's processors do: in total, by role and by control-plane thread."""

import contextlib
import os
import time
from collections import Counter
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import NamedTuple

import numpy as np

SAMPLE_INTERVAL_S = 1.0
# The columns of /proc/stat, as the states of a time breakdown.
_STATE_COLUMNS = {"computing": (0, 1, 2, 5, 6), "disk_wait": (4,), "steal": (7,), "idle": (3,)}
_ROLES_WITH_THREADS = ("meta", "archiver", "gateway")
_TICKS_PER_S = os.sysconf("SC_CLK_TCK")
_PAGE_BYTES = os.sysconf("SC_PAGE_SIZE")
_MIN_LISTED_S = 0.1


class CpuSample(NamedTuple):
    """All times are CPU seconds since an arbitrary start."""

    time: float
    states: dict[str, float]
    roles: dict[str, float]  # A process other than Stripeline's is listed by its program.
    threads: dict[str, float]  # Named PROCESS/main or PROCESS/THREAD_NAME+ID_OFFSET.
    run_queue_waits: dict[str, float]  # Of the same threads.
    resident_bytes: dict[str, int]  # By role.
    retransmitted_segments: int


def read_stat_fields(directory: Path) -> list[str]:
    """Returns the fields of a /proc stat file from the state on."""
    return (directory / "stat").read_text().rpartition(")")[2].split()


def take_cpu_sample() -> CpuSample:
    ticks = list(map(int, Path("/proc/stat").read_text().split(maxsplit=9)[1:9]))
    states = {
        state: sum(ticks[column] for column in columns) / _TICKS_PER_S
        for state, columns in _STATE_COLUMNS.items()
    }
    sample = CpuSample(round(time.time(), 3), states, {}, {}, {}, {}, _count_retransmissions())
    role_ticks: Counter[str] = Counter()
    role_pages: Counter[str] = Counter()
    for directory in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):  # The process has exited.
            arguments = (directory / "cmdline").read_text(errors="replace").split("\0")
            program = Path(arguments[0]).name or "kernel"
            is_role = program == "stripeline" and "--name" in arguments
            role = arguments[1] if is_role else program
            fields = read_stat_fields(directory)
            role_ticks[role] += int(fields[11]) + int(fields[12])
            role_pages[role] += int(fields[21])
            if is_role and role in _ROLES_WITH_THREADS:
                _add_threads(sample, arguments[arguments.index("--name") + 1], directory)
    for role, tick_count in role_ticks.items():
        if tick_count / _TICKS_PER_S >= _MIN_LISTED_S:
            sample.roles[role] = tick_count / _TICKS_PER_S
            sample.resident_bytes[role] = role_pages[role] * _PAGE_BYTES
    return sample


def _add_threads(sample: CpuSample, process_name: str, directory: Path) -> None:
    for thread in (directory / "task").iterdir():
        run_ns, wait_ns, _ = map(int, (thread / "schedstat").read_text().split())
        if run_ns / 1e9 >= _MIN_LISTED_S:
            id_offset = int(thread.name) - int(directory.name)
            name = f"{(thread / 'comm').read_text().strip()}+{id_offset}" if id_offset else "main"
            sample.threads[f"{process_name}/{name}"] = round(run_ns / 1e9, 2)
            sample.run_queue_waits[f"{process_name}/{name}"] = round(wait_ns / 1e9, 2)


def _count_retransmissions() -> int:
    lines = Path("/proc/net/snmp").read_text().splitlines()
    names, values = (line.split() for line in lines if line.startswith("Tcp:"))
    return int(values[names.index("RetransSegs")])


def measure_increase(
    samples: Sequence[CpuSample],
    get_counters: Callable[[CpuSample], dict[str, float]],
    start_time: float,
    end_time: float,
) -> dict[str, float]:
    """Returns how much each counter grew in a period. An exited process subtracts nothing."""
    times = [sample.time for sample in samples]
    rows = [get_counters(sample) for sample in samples]
    increases = {}
    for name in sorted(set().union(*rows)):
        values = np.array([row.get(name, 0.0) for row in rows])
        totals = np.cumsum(np.maximum(np.diff(values, prepend=values[0]), 0))
        first, last = np.interp([start_time, end_time], times, totals)
        increases[name] = float(last - first)
    return increases
