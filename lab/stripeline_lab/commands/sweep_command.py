"""`stripeline-lab sweep`."""

import argparse
import itertools
import json
import logging
import random
import shlex
import subprocess
import sys
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, NamedTuple

from ..errors import LabError
from .arguments import STRATEGIES, Subparsers, add_command, parse_positive_integer
from .table import format_table

Report = dict[str, Any]

_LOGGER = logging.getLogger(__name__)
_FRESH_SEEDS = range(10_000, 100_000)


def _format_numbers(values: Sequence[float | None], decimal_count: int) -> str:
    if all(value is None for value in values):
        return ""
    return " / ".join("-" if value is None else f"{value:.{decimal_count}f}" for value in values)


def _create_column(*keys: str, decimal_count: int = 2) -> Callable[[Report], str]:
    return lambda report: _format_numbers([report.get(key) for key in keys], decimal_count)


# A column that is empty in every row is left out.
_COLUMNS: dict[str, Callable[[Report], object]] = {
    "archived": lambda report: f"{report['archived_bytes'] / report['cold_bytes']:.1%}",
    "elapsed_s": _create_column("elapsed_s", decimal_count=1),
    "/ bound": _create_column("bound_ratio"),
    "/ disk bound": _create_column("disk_bound_ratio"),
    "window met": lambda report: report.get("window_met", ""),
    "crossings": _create_column("crossings_per_stripe"),
    "footprint": _create_column("footprint_ratio"),
    "cap peak": _create_column("cap_peak_ratio", decimal_count=3),
    "disk peak / reads / accesses": _create_column(
        "disk_peak_ratio", "disk_read_ratio", "disk_accesses_per_read"
    ),
    "p99 ms before / during / after": lambda report: _format_numbers(
        list(report["read_p99_ms"].values()), 0
    ),
    "aborts": _create_column("aborted_attempts", decimal_count=0),
    "failed requests": lambda report: report["read_errors"] + report["write_errors"],
    "violations": lambda report: report["job_failure"] or report["violation_counts"] or 0,
}


class _Run(NamedTuple):
    scenario: Path
    seed: int
    strategy: str
    overrides: Sequence[str]

    def list_labels(self) -> list[str]:
        return [" ".join([self.scenario.stem, *self.overrides]), self.strategy, str(self.seed)]


def define_commands(subparsers: Subparsers) -> None:
    parser = add_command(subparsers, "sweep", run_sweep)
    parser.add_argument("scenarios", type=Path, nargs="+")
    parser.add_argument("--strategies", nargs="+", choices=STRATEGIES, default=["auto"])
    seeds = parser.add_mutually_exclusive_group()
    seeds.add_argument("--seeds", nargs="+", type=int, default=[1])
    seeds.add_argument(
        "--fresh-seeds",
        dest="seeds",
        type=lambda text: random.sample(_FRESH_SEEDS, parse_positive_integer(text)),
        metavar="COUNT",
        help="draws the seeds at random",
    )
    parser.add_argument(
        "--vary",
        action="append",
        default=[],
        metavar="KEY=VALUE,VALUE",
        help="another dimension, as in data.placement=two-rack,copyset",
    )
    parser.add_argument(
        "--run-options",
        default="",
        metavar="OPTIONS",
        help="passed to each run, as in --run-options='--quick --scale 0.5'",
    )
    parser.add_argument(
        "--jobs",
        type=parse_positive_integer,
        default=1,
        help="runs at a time; each needs its own memory and cores",
    )
    parser.add_argument(
        "--directory",
        type=Path,
        required=True,
        help="for the reports; a run whose report exists is not repeated",
    )


def _obtain_report(run: _Run, arguments: argparse.Namespace) -> Report | None:
    label = " ".join(run.list_labels())
    path = arguments.directory / f"{label.replace(' ', '_')}.json"
    if not path.exists():
        _LOGGER.info("running %s", label)
        command = [sys.executable, sys.argv[0], "run", str(run.scenario), f"--report={path}"]
        command += [f"--seed={run.seed}", f"--strategy={run.strategy}"]
        command += [f"--set={override}" for override in run.overrides]
        subprocess.run(command + shlex.split(arguments.run_options), stdout=sys.stderr, check=False)
    return json.loads(path.read_text()) if path.exists() else None


def _format_reports(runs: Sequence[_Run], reports: Sequence[Report | None]) -> str:
    columns = {
        name: get_cell
        for name, get_cell in _COLUMNS.items()
        if name == "violations" or any(report and get_cell(report) != "" for report in reports)
    }
    failure_cells = ["-"] * (len(columns) - 1) + ["no report"]
    rows = [
        run.list_labels()
        + ([str(get_cell(report)) for get_cell in columns.values()] if report else failure_cells)
        for run, report in zip(runs, reports)
    ]
    return format_table(["scenario", "strategy", "seed", *columns], rows)


def run_sweep(arguments: argparse.Namespace) -> int:
    """Runs scenarios x strategies x seeds, and prints one Markdown table."""
    dimensions = [
        [f"{key}={value}" for value in values.split(",")]
        for key, _, values in (text.partition("=") for text in arguments.vary)
    ]
    runs = [
        _Run(scenario, seed, strategy, overrides)
        for scenario, seed, strategy, *overrides in itertools.product(
            arguments.scenarios, arguments.seeds, arguments.strategies, *dimensions
        )
    ]
    with ThreadPoolExecutor(arguments.jobs) as pool:
        reports = list(pool.map(lambda run: _obtain_report(run, arguments), runs))
    print(_format_reports(runs, reports))
    if failure_count := sum(
        not report or bool(report["job_failure"] or report["promise_violations"])
        for report in reports
    ):
        raise LabError(f"{failure_count} of {len(runs)} runs failed")
    return 0
