"""The steps that a machine takes before, beside and after its recording."""

import contextlib
import time
from typing import Any, NamedTuple

from ..errors import LabError
from ..inventory import InventoryScanner
from ..job import JobRunner, list_job_arguments
from ..linux import run_command
from ..periodic import collect_periodically
from ..rebuild import Loss, list_target_nodes, wait_for_rebuild
from ..records import read_records, write_records
from .customers import read_values, read_written_keys, upload_values
from .machine import (
    FINAL_HISTORY_FILE,
    FINAL_READS_FILE,
    INVENTORY_FILE,
    JOB_FILE,
    LOSSES_FILE,
    SCAN_DIRECTORY_PREFIX,
    STATUS_FILE,
    STRIPES_FILE,
    UPLOADS_FILE,
    Machine,
)

_READY_TIMEOUT_S = 300
_READY_POLL_S = 2.0
_STATUS_INTERVAL_S = 1.0


class StatusSample(NamedTuple):
    time: float
    status: dict[str, Any] | None  # The output of `archive status`; None if the command failed.


def load_machine(machine: Machine) -> None:
    """Waits until every node is up, then uploads this machine's share of the objects."""
    if not (client := machine.create_client()):
        return
    nodes = [name for rack in machine.scenario.racks for name in rack.node_names]
    deadline = time.monotonic() + _READY_TIMEOUT_S
    while cause := machine.admin.get_unready_cause(nodes):
        if time.monotonic() > deadline:
            raise LabError(f"the cluster is not ready after {_READY_TIMEOUT_S} s: {cause}")
        time.sleep(_READY_POLL_S)
    write_records(machine.output_directory / UPLOADS_FILE, upload_values(machine, client))


def run_job(machine: Machine, strategy: str, timeout_s: float, start_time: float) -> None:
    def sample_status() -> StatusSample:
        with contextlib.suppress(LabError):
            status = machine.admin.run_json_command("archive", "status")
            return StatusSample(time.time(), status)
        return StatusSample(time.time(), None)

    directory = machine.output_directory
    with collect_periodically(sample_status, _STATUS_INTERVAL_S) as samples:
        arguments = list_job_arguments(machine.scenario, strategy)
        time.sleep(max(start_time - time.time(), 0))
        job = JobRunner(machine.admin, arguments, directory).wait_for_job(timeout_s, [])
    write_records(directory / STATUS_FILE, samples)
    write_records(directory / JOB_FILE, [job])
    if job.failure:
        raise LabError(f"the job failed: {job.failure}")


def lose_nodes(machine: Machine, target: str, timeout_s: float) -> None:
    """Kills a rack or a node of this machine, and waits until its copies are rebuilt."""
    nodes = list_target_nodes(machine.scenario, [target])
    if not nodes or nodes - {process["name"] for process in machine.list_processes("node")}:
        raise LabError(f"target={target} is not a rack or a node of host={machine.host}")
    start_time = time.time()
    run_command(machine.admin.build_cluster_command("down", machine.host, sorted(nodes)))
    loss = wait_for_rebuild(machine.admin, [target], start_time, timeout_s)
    path = machine.output_directory / LOSSES_FILE
    write_records(path, [*(read_records(path, Loss) if path.exists() else []), loss])
    if loss.failure:
        raise LabError(f"the rebuild failed: {loss.failure}")


def inspect_machine(machine: Machine, is_quick: bool) -> None:
    """Reads every piece on the disks, lists the stripes, and reads every object back."""
    directory = machine.output_directory
    scan_count = len(list(directory.glob(f"{SCAN_DIRECTORY_PREFIX}*")))
    scan_directory = directory / f"{SCAN_DIRECTORY_PREFIX}{scan_count}"
    scan_directory.mkdir()
    if disks := machine.list_disks():
        files = InventoryScanner(disks, has_fingerprints=True).scan_disks()
        write_records(scan_directory / INVENTORY_FILE, files)
    if machine.runs_job():
        write_records(scan_directory / STRIPES_FILE, machine.admin.list_stripes())
    if client := machine.create_client():
        write_records(directory / FINAL_HISTORY_FILE, read_written_keys(machine, client))
        if not is_quick:
            write_records(directory / FINAL_READS_FILE, read_values(machine, client))
