"""`stripeline-lab machine`: the main job on one machine for each rack."""

import argparse
import gc
import json
import signal
import threading
import time
from pathlib import Path

from ..admin import ClusterAdmin
from ..errors import LabError
from ..machines.faults import MachineFault, validate_faults
from ..machines.machine import Machine
from ..machines.recorder import record_machine
from ..machines.steps import inspect_machine, load_machine, lose_nodes, run_job
from ..machines.summary import build_machines_report, build_rebuild_reports
from ..records import read_records
from ..report import write_report
from ..time_table import format_time_table
from .arguments import (
    STRATEGIES,
    Subparsers,
    add_binary_argument,
    add_command,
    add_scenario_arguments,
    find_program,
    get_scenario,
    parse_positive_number,
)


def define_commands(subparsers: Subparsers) -> None:
    steps = subparsers.add_parser(
        "machine", help="Runs one step of the main job on one machine of a cluster."
    ).add_subparsers(required=True, metavar="STEP")
    load = add_command(steps, "load", load_objects)
    record = add_command(steps, "record", record_observations)
    archive = add_command(steps, "archive", archive_objects)
    inspect = add_command(steps, "inspect", inspect_disks)
    lose = add_command(steps, "lose", lose_target)
    for parser in (load, record, archive, inspect, lose):
        add_scenario_arguments(parser)
        add_binary_argument(parser)
        parser.add_argument("--cluster", type=Path, required=True, help="cluster.json")
        parser.add_argument("--host", required=True, help="this machine, as the topology names it")
        parser.add_argument(
            "--output", type=Path, required=True, help="the directory for this machine's files"
        )
    for parser in (record, archive):
        parser.add_argument(
            "--start-time",
            type=parse_positive_number,
            metavar="UNIX_S",
            help="when the job starts, the same on every machine; needed for faults",
        )
    archive.add_argument("--strategy", choices=STRATEGIES, default="auto")
    archive.add_argument("--job-timeout", type=parse_positive_number, default=1800.0)
    inspect.add_argument("--quick", action="store_true", help="does not read the objects back")
    lose.add_argument("--target", required=True, help="this machine's rack, or one of its nodes")
    lose.add_argument("--timeout", type=parse_positive_number, default=1800.0)
    for name, function in (("report", report_run), ("rebuild-report", report_rebuilds)):
        report = add_command(steps, name, function)
        add_scenario_arguments(report)
        report.add_argument("directories", type=Path, nargs="+", help="each machine's --output")
        report.add_argument("--report", type=Path, required=True, help="JSON file to write")
        if function is report_run:
            report.add_argument(
                "--external-faults",
                type=Path,
                help="JSON lines with kind, targets, start_time and end_time",
            )


def _create_machine(arguments: argparse.Namespace) -> Machine:
    scenario = get_scenario(arguments)
    validate_faults(scenario)
    return Machine(
        scenario,
        ClusterAdmin(arguments.binary, arguments.cluster),
        arguments.host,
        find_program("stripeline-lab-client"),
        arguments.output,
    )


def _get_start_time(arguments: argparse.Namespace) -> float:
    if arguments.start_time is None and get_scenario(arguments).faults:
        raise LabError(f"{arguments.scenario} has faults, which need --start-time")
    return float(arguments.start_time or time.time())


def load_objects(arguments: argparse.Namespace) -> int:
    """Waits for the cluster, then uploads this machine's share through its own gateway."""
    load_machine(_create_machine(arguments))
    return 0


def record_observations(arguments: argparse.Namespace) -> int:
    """Runs this machine's customers and faults and records it, until SIGINT or SIGTERM."""
    stop_requested = threading.Event()
    for signal_number in (signal.SIGINT, signal.SIGTERM):
        # The interrupted thread may hold the event's lock.
        signal.signal(signal_number, lambda *_: threading.Thread(target=stop_requested.set).start())
    record_machine(_create_machine(arguments), _get_start_time(arguments), stop_requested)
    return 0


def archive_objects(arguments: argparse.Namespace) -> int:
    """Runs the job and samples its status. Run it on the first archiver's machine."""
    machine = _create_machine(arguments)
    run_job(machine, arguments.strategy, arguments.job_timeout, _get_start_time(arguments))
    return 0


def inspect_disks(arguments: argparse.Namespace) -> int:
    """Verifies this machine's pieces, and reads its share of the objects back."""
    inspect_machine(_create_machine(arguments), arguments.quick)
    return 0


def lose_target(arguments: argparse.Namespace) -> int:
    """Kills a rack or node of this machine for good, and waits until its copies are rebuilt."""
    lose_nodes(_create_machine(arguments), arguments.target, arguments.timeout)
    return 0


def report_rebuilds(arguments: argparse.Namespace) -> int:
    """Measures the rebuild of each `lose` step in the files of all machines."""
    reports = build_rebuild_reports(get_scenario(arguments), arguments.directories)
    write_report(arguments.report, reports[-1] | {"earlier_rebuilds": reports[:-1]})
    print(*map(json.dumps, reports), sep="\n")
    if reports[-1]["wrong_reads"]:
        raise LabError(f"wrong_reads={reports[-1]['wrong_reads']}")
    return 0


def report_run(arguments: argparse.Namespace) -> int:
    """Checks the promises in the files of all machines, and prints where the time went."""
    gc.disable()  # Millions of records without cycles: collections would double the time.
    path = arguments.external_faults
    faults = read_records(path, MachineFault) if path else []
    report = build_machines_report(get_scenario(arguments), arguments.directories, faults)
    write_report(arguments.report, report)
    print(format_time_table(report))
    if report["promise_violations"] or report["job_failure"]:
        raise LabError(report["job_failure"] or report["promise_violations"][0])
    return 0
