"""`stripeline-lab sweep`."""

import argparse
import itertools
import json
import logging
import shlex
import subprocess
import sys
from collections.abc import Callable
from pathlib import Path
from typing import Any

from ..errors import LabError
from .arguments import STRATEGIES, Subparsers, add_command

_LOGGER = logging.getLogger(__name__)
_COLUMNS: dict[str, Callable[[dict[str, Any]], object]] = {
    "archived": lambda report: f"{report['archived_bytes'] / report['cold_bytes']:.1%}",
    "elapsed_s": lambda report: f"{report['elapsed_s']:.1f}",
    "bound_s": lambda report: f"{report['bound_s']:.1f}",
    "ratio": lambda report: report["bound_ratio"],
    "crossings": lambda report: report["crossings_per_stripe"],
    "cap peak": lambda report: report["cap_peak_ratio"],
    "p99 ms before / during / after": lambda report: " / ".join(
        "-" if p99_ms is None else f"{p99_ms:.0f}" for p99_ms in report["read_p99_ms"].values()
    ),
    "read errors": lambda report: report["read_errors"],
    "violations": lambda report: report["job_failure"] or report["violation_counts"] or 0,
}


def define_commands(subparsers: Subparsers) -> None:
    parser = add_command(subparsers, "sweep", run_sweep)
    parser.add_argument("scenarios", type=Path, nargs="+")
    parser.add_argument("--strategies", nargs="+", choices=STRATEGIES, default=["auto"])
    parser.add_argument("--seeds", nargs="+", type=int, default=[1])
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
        "--directory",
        type=Path,
        required=True,
        help="for the reports; a run whose report exists is not repeated",
    )


def run_sweep(arguments: argparse.Namespace) -> int:
    """Runs scenarios x strategies x seeds, one at a time, and prints one Markdown table."""
    dimensions = [
        [f"{key}={value}" for value in values.split(",")]
        for key, _, values in (text.partition("=") for text in arguments.vary)
    ]
    rows = [["scenario", "strategy", "seed", *_COLUMNS], ["---"] * (3 + len(_COLUMNS))]
    failure_count = 0
    for scenario, seed, strategy, *overrides in itertools.product(
        arguments.scenarios, arguments.seeds, arguments.strategies, *dimensions
    ):
        labels = [" ".join([scenario.stem, *overrides]), strategy, str(seed)]
        report_path = arguments.directory / f"{' '.join(labels).replace(' ', '_')}.json"
        if not report_path.exists():
            _LOGGER.info("running %s", " ".join(labels))
            subprocess.run(
                [
                    sys.executable,
                    sys.argv[0],
                    "run",
                    str(scenario),
                    f"--seed={seed}",
                    f"--strategy={strategy}",
                    f"--report={report_path}",
                    *(f"--set={override}" for override in overrides),
                    *shlex.split(arguments.run_options),
                ],
                stdout=sys.stderr,
                check=False,
            )
        if report_path.exists():
            report = json.loads(report_path.read_text())
            rows.append(labels + [str(get_cell(report)) for get_cell in _COLUMNS.values()])
            failure_count += bool(report["job_failure"] or report["promise_violations"])
        else:
            rows.append(labels + ["-"] * (len(_COLUMNS) - 1) + ["no report"])
            failure_count += 1
    print("\n".join(f"| {' | '.join(row)} |" for row in rows))
    if failure_count:
        raise LabError(f"{failure_count} of {len(rows) - 2} runs failed")
    return 0
