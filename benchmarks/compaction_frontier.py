"""Plots footprint against compaction's traffic in the model, for each candidate and threshold.

    python3 benchmarks/compaction_frontier.py scenarios/timeline/*.toml --plot frontier.png \\
        --binary before=OLD/stripeline --binary after=build/bin/stripeline

A candidate is a build, because the model calls the product's policy. Each point is the mean of the
last sixth of a scenario's days. A cross marks a cluster that became full.
"""

import argparse
import itertools
import json
import re
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

from matplotlib.figure import Figure


class Point(NamedTuple):
    scenario: str
    candidate: str
    threshold: float
    footprint: float
    crossings_per_deleted_byte: float
    missed_windows: int
    full_day: int | None


def simulate_point(scenario: Path, binary: str, threshold: float, settings: list[str]) -> Point:
    text = scenario.read_text()
    for line in [f"compaction_threshold = {threshold}", *settings]:
        text = re.sub(rf"(?m)^{re.escape(line.split('=')[0].strip())} *=.*$", "", text)
        text = text.replace("[timeline]", f"[timeline]\n{line}")
    candidate, _, program = binary.partition("=")
    with tempfile.NamedTemporaryFile("w", suffix=".toml") as file:
        print(text, file=file, flush=True)
        report = json.loads(subprocess.check_output([program, "simulate", file.name, "--json"]))
    point = Point(
        scenario.stem,
        candidate,
        threshold,
        round(report["recent_archived_footprint"], 3),
        round(report["recent_crossings_per_deleted_byte"], 2),
        report["missed_windows"],
        report["full_day"],
    )
    print(json.dumps(point._asdict()), flush=True)
    return point


def plot_points(points: list[Point], path: Path) -> None:
    scenarios = list(dict.fromkeys(point.scenario for point in points))
    figure = Figure(figsize=(6 * len(scenarios), 4.5), layout="constrained")
    for index, scenario in enumerate(scenarios, 1):
        axes = figure.add_subplot(1, len(scenarios), index, title=scenario)
        axes.set_xlabel("Bytes between racks per deleted byte")
        axes.set_ylabel("Footprint of archived data")
        selected = [point for point in points if point.scenario == scenario]
        for candidate, group in itertools.groupby(selected, lambda point: point.candidate):
            curve = list(group)
            positions = [(point.crossings_per_deleted_byte, point.footprint) for point in curve]
            axes.plot(*zip(*positions), marker=".", label=candidate)
            for point, position in zip(curve, positions):
                axes.annotate(f" {point.threshold:g}", position, fontsize=8)
                if point.full_day is not None:
                    axes.plot(*position, "kx")
        axes.grid(alpha=0.3)
        axes.legend()
    figure.savefig(path, dpi=80)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenarios", nargs="+", type=Path)
    parser.add_argument("--binary", action="append", required=True, metavar="CANDIDATE=PATH")
    parser.add_argument("--thresholds", nargs="+", type=float, default=[0.15, 0.2, 0.3, 0.45])
    parser.add_argument("--setting", action="append", default=[], help="a line of [timeline]")
    parser.add_argument("--jobs", type=int, default=4)
    parser.add_argument("--plot", type=Path, default=Path("frontier.png"))
    arguments = parser.parse_args()
    cases = itertools.product(
        arguments.scenarios, arguments.binary, arguments.thresholds, [arguments.setting]
    )
    with ThreadPoolExecutor(arguments.jobs) as pool:
        points = list(pool.map(lambda case: simulate_point(*case), cases))
    plot_points(points, arguments.plot)


if __name__ == "__main__":
    main()
