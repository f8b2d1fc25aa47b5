"""`stripeline-lab run`."""

import argparse
import json
import os
import sys
import tempfile
from pathlib import Path
from typing import Any

from ..disks import STORAGE_KINDS
from ..emulated_disk import DISK_PROGRAM_NAME
from ..errors import LabError
from ..network import QUEUE_DISCIPLINES
from ..rebuild import REBUILD_KEYS
from ..report import write_report
from ..run import LabRun, RunOptions
from ..sandbox import run_in_sandbox
from ..time_table import format_time_table
from .arguments import (
    STRATEGIES,
    Subparsers,
    add_binary_argument,
    add_command,
    add_configuration_arguments,
    add_scenario_arguments,
    find_program,
    get_scenario,
    parse_positive_number,
)

_SUMMARY_KEYS = (
    "archived_bytes",
    "cold_bytes",
    "elapsed_s",
    "bound_s",
    "bound_ratio",
    "crossings_per_stripe",
    "cap_peak_ratio",
    "cap_peak_link",
    "disk_bound_s",
    "disk_bound_ratio",
    "disk_peak_ratio",
    "disk_read_ratio",
    "disk_accesses_per_read",
    "footprint_ratio",
    *REBUILD_KEYS,
    "max_stripes_in_flight",
    "aborted_attempts",
    "cpu_s_per_gb",
    "read_p99_ms",
    "read_errors",
    "wrong_reads",
    "violation_counts",
)


def _parse_share_change(text: str) -> tuple[float, float]:
    at_s, _, share = text.partition(":")
    if not (share and float(at_s) >= 0 and 0 < float(share) <= 1):
        raise argparse.ArgumentTypeError(f"expected AT_S:SHARE, share in (0, 1], got {text!r}")
    return float(at_s), float(share)


def define_commands(subparsers: Subparsers) -> None:
    parser = add_command(subparsers, "run", run_scenario)
    add_scenario_arguments(parser)
    add_binary_argument(parser)
    parser.add_argument("--report", type=Path, required=True, help="JSON file to write")
    parser.add_argument("--json", action="store_true", help="print the report, not a summary")
    parser.add_argument("--strategy", choices=STRATEGIES, default="auto")
    parser.add_argument(
        "--output-directory",
        type=Path,
        help="for logs, histories and traffic series (default: REPORT with the "
        "suffix .artifacts)",
    )
    parser.add_argument(
        "--storage",
        choices=STORAGE_KINDS,
        default="auto",
        help="where data is kept; auto is tmpfs if it fits in memory; disk is under $TMPDIR",
    )
    parser.add_argument(
        "--queues",
        choices=QUEUE_DISCIPLINES,
        default="fifo",
        help="with priority, switches serve archival and repair last",
    )
    parser.add_argument(
        "--quick",
        action="store_true",
        help="skip the read phases before and after, and the final read-back",
    )
    parser.add_argument(
        "--forecast",
        action="store_true",
        help="adds the output of `archive plan`, requested before the job, to the report",
    )
    add_configuration_arguments(parser)
    parser.add_argument(
        "--no-pacing",
        dest="config_overrides",
        action="append_const",
        const="archive.pacing=false",
        help="turns the product's pacer off, to show that the cap check fails",
    )
    parser.add_argument(
        "--set-share",
        type=_parse_share_change,
        action="append",
        default=[],
        metavar="AT_S:SHARE",
        help="changes the share mid-run; repeatable",
    )
    parser.add_argument(
        "--lose",
        metavar="NAME",
        help="kills this rack or node for good after the job, and measures the rebuild",
    )
    parser.add_argument(
        "--job-timeout",
        type=parse_positive_number,
        default=4 * 3600,
        metavar="SECONDS",
        help="cancels a job that takes longer",
    )
    parser.add_argument(
        "--settle-timeout",
        type=parse_positive_number,
        default=300,
        metavar="SECONDS",
        help="how long repair and garbage collection may take after the job",
    )
    parser.add_argument(
        "--disk-program", type=Path, default=find_program(DISK_PROGRAM_NAME), help=argparse.SUPPRESS
    )
    parser.add_argument("--sandbox-directory", type=Path, help=argparse.SUPPRESS)


def run_scenario(arguments: argparse.Namespace) -> int:
    """Runs a scenario on real processes and shaped links, and checks every promise."""
    scenario = get_scenario(arguments)
    if not os.access(arguments.binary, os.X_OK):
        raise LabError(f"--binary {arguments.binary} is not an executable file")
    if arguments.sandbox_directory is None:
        with tempfile.TemporaryDirectory(prefix="stripeline-lab-") as directory:
            return run_in_sandbox(
                [
                    "-m",
                    "stripeline_lab",
                    *sys.argv[1:],
                    "--binary",
                    str(arguments.binary),
                    "--disk-program",
                    str(arguments.disk_program),
                    "--sandbox-directory",
                    directory,
                ]
            )
    output_directory = arguments.output_directory or arguments.report.with_suffix(".artifacts")
    output_directory.mkdir(parents=True, exist_ok=True)
    arguments.report.parent.mkdir(parents=True, exist_ok=True)
    arguments.report.unlink(missing_ok=True)
    report = LabRun(
        scenario,
        RunOptions(
            binary=arguments.binary,
            disk_program=arguments.disk_program,
            work_directory=arguments.sandbox_directory,
            output_directory=output_directory,
            strategy=arguments.strategy,
            storage=arguments.storage,
            queue_discipline=arguments.queues,
            is_quick=arguments.quick,
            has_forecast=arguments.forecast,
            config_overrides=arguments.config_overrides,
            omitted_keys=arguments.omitted_keys,
            share_schedule=arguments.set_share,
            lost_target=arguments.lose,
            job_timeout_s=arguments.job_timeout,
            settle_timeout_s=arguments.settle_timeout,
        ),
    ).run_scenario()
    report |= {"scale": arguments.scale, "scenario_overrides": arguments.overrides}
    write_report(arguments.report, report)
    print(arguments.report.read_text() if arguments.json else _format_summary(report), end="")
    if report["job_failure"]:
        raise LabError(f"archive run failed: {report['job_failure']}")
    if report["promise_violations"]:
        raise LabError(
            f"{sum(report['violation_counts'].values())} promise violations, the first "
            f"is {report['promise_violations'][0]}"
        )
    return 0


def _format_summary(report: dict[str, Any]) -> str:
    lines = [f"{key:22} {json.dumps(report[key])}" for key in _SUMMARY_KEYS if key in report]
    return "\n".join([*lines, "", format_time_table(report), ""])
