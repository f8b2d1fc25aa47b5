"""Injects those faults of a scenario whose targets run on this machine."""

import contextlib
import os
import signal
import threading
import time
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

from ..errors import LabError
from ..faults import PlannedFault, plan_faults
from ..linux import run_command
from ..scenario import Scenario
from ..topology import Host
from .machine import Machine

_SIGNALS = {"kill": signal.SIGKILL, "pause": signal.SIGSTOP}
# Every candidate asks for the leader this early, so that none hits the leader's successor.
_LEADER_QUERY_LEAD_S = 5.0


class MachineFault(NamedTuple):
    kind: str
    targets: list[str]
    start_time: float
    end_time: float | None = None  # None for a fault that is not undone.
    fault_index: int | None = None  # In the scenario. None for a fault from outside the lab.


def validate_faults(scenario: Scenario) -> None:
    for fault in scenario.faults:
        if fault.kind not in _SIGNALS or fault.selector == "busiest":
            raise LabError(
                f"`machine` injects only kill and pause, and not on the busiest node: "
                f"kind={fault.kind} target={fault.role}:{fault.selector}"
            )


@contextlib.contextmanager
def inject_faults(machine: Machine, start_time: float) -> Iterator[list[MachineFault]]:
    """Yields a list that has the fired faults after exit. The exit undoes temporary ones."""
    hosts = [
        Host(process["name"], process["role"], process["host"], None)
        for process in machine.admin.description["processes"]
    ]
    planned_faults = plan_faults(machine.scenario, hosts)
    fired_faults: list[MachineFault] = []
    stop_requested = threading.Event()
    with ThreadPoolExecutor(max(len(planned_faults), 1)) as executor:
        results = [
            executor.submit(_run_fault, machine, index, fault, start_time, stop_requested)
            for index, fault in enumerate(planned_faults)
        ]
        try:
            yield fired_faults
        finally:
            stop_requested.set()
    fired_faults += filter(None, (result.result() for result in results))


def _run_fault(
    machine: Machine,
    index: int,
    planned_fault: PlannedFault,
    start_time: float,
    stop_requested: threading.Event,
) -> MachineFault | None:
    fault, targets = planned_fault
    due_time = start_time + fault.at_s
    if stop_requested.wait(due_time - _LEADER_QUERY_LEAD_S - time.time()):
        return None
    if fault.selector == "leader" and machine.list_processes(fault.role):
        targets = (machine.admin.find_leader(fault.role),)
    local_targets = {
        process["name"]: target
        for process in machine.list_processes()
        for target in targets
        if target in (process["name"], process["rack"])
    }
    if not local_targets or stop_requested.wait(due_time - time.time()):
        return None
    fired_time, end_time = time.time(), None
    _send_signal(machine, local_targets, _SIGNALS[fault.kind])
    if fault.duration_s is not None:
        stop_requested.wait(fault.duration_s)
        if fault.kind == "pause":
            _send_signal(machine, local_targets, signal.SIGCONT)
        else:
            command = machine.admin.build_cluster_command("up", machine.host, local_targets)
            run_command([*command, "--timeout=0s"])
        end_time = time.time()
    return MachineFault(
        fault.kind, sorted(set(local_targets.values())), fired_time, end_time, index
    )


def _send_signal(machine: Machine, names: Iterable[str], signal_number: int) -> None:
    process_ids = machine.admin.read_process_ids()
    for name in process_ids.keys() & names:
        with contextlib.suppress(ProcessLookupError):  # An earlier fault has killed it.
            os.killpg(process_ids[name], signal_number)
