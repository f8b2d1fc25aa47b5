"""`stripeline-lab survey`: the model against the resource bound, on many scenarios."""

import argparse
import functools
import json
import math
import statistics
import time
from pathlib import Path
from typing import NamedTuple

from ..bound import PlacedBlock
from ..cluster_generator import generate_cluster_scenario
from ..errors import LabError
from ..linux import run_command
from ..resource_bound import compute_resource_bound
from ..scenario import Scenario, load_scenario
from ..toml_table import format_toml
from ..workers import map_in_processes
from .arguments import (
    Subparsers,
    add_binary_argument,
    add_command,
    add_max_racks_argument,
    parse_positive_number,
)
from .table import format_table


class _Result(NamedTuple):
    ratio: float  # Infinite if the run failed.
    cells: list[str]


def define_commands(subparsers: Subparsers) -> None:
    parser = add_command(subparsers, "survey", run_survey)
    parser.add_argument("scenarios", type=Path, nargs="*", help="default: generated ones")
    add_binary_argument(parser)
    add_max_racks_argument(parser)
    parser.add_argument("--count", type=int, default=20, help="how many scenarios to generate")
    parser.add_argument("--first-seed", type=int, default=1)
    parser.add_argument("--jobs", type=int, help="simulations at a time (default: one per core)")
    parser.add_argument(
        "--timeout", type=parse_positive_number, default=600, help="seconds for one simulation"
    )
    parser.add_argument("--directory", type=Path, required=True, help="for scenarios and reports")


def run_survey(arguments: argparse.Namespace) -> int:
    """Simulates generated scenarios and prints their times over the resource bound, worst last."""
    arguments.directory.mkdir(parents=True, exist_ok=True)
    paths = arguments.scenarios or [
        _write_scenario(arguments, seed)
        for seed in range(arguments.first_seed, arguments.first_seed + arguments.count)
    ]
    if not paths:
        raise LabError(f"expected at least one scenario: count={arguments.count}")
    simulate = functools.partial(
        _simulate, arguments.binary, arguments.directory, arguments.timeout
    )
    results = sorted(map_in_processes(simulate, paths, arguments.jobs))
    header = ["scenario", "shape", "ratio", "elapsed_s", "resource_bound_s", "bound_s", "archived"]
    print(format_table([*header, "bottleneck", "run_s"], [result.cells for result in results]))
    ratios = [result.ratio for result in results]
    print(f"median {statistics.median(ratios):.3f} worst {ratios[-1]:.3f} count {len(ratios)}")
    if failure_count := ratios.count(math.inf):
        raise LabError(f"{failure_count} of {len(ratios)} simulations failed")
    return 0


def _write_scenario(arguments: argparse.Namespace, seed: int) -> Path:
    document = generate_cluster_scenario(seed, arguments.max_racks)
    path: Path = arguments.directory / f"{document['name']}.toml"
    path.write_text(format_toml(document))
    return path


def _describe_scenario(scenario: Scenario) -> str:
    rates = [rack.uplink_bytes_per_s for rack in scenario.racks]
    slow_count = len(rates) - rates.count(max(rates))
    features = {
        f"{len(rates) - slow_count}+{slow_count}@{min(rates) / max(rates):.2f}": True,
        f"max{scenario.archive.max_pieces_per_rack}": True,
        scenario.data.placement: True,
        scenario.archive.stripe_policy: scenario.archive.stripe_policy != "locality",
        "link-aware": scenario.data.is_link_aware,
        "mixed-sizes": len(scenario.data.object_sizes) > 1,
        "disks": any(rack.disk_model for rack in scenario.racks),
        f"faults:{len(scenario.faults)}": bool(scenario.faults),
    }
    return " ".join(name for name, is_present in features.items() if is_present)


def _read_placement(path: Path) -> list[PlacedBlock]:
    with path.open() as file:
        return [PlacedBlock(int(size), tuple(racks)) for size, *racks in map(str.split, file)]


def _simulate(binary: Path, directory: Path, timeout_s: float, path: Path) -> _Result:
    scenario = load_scenario(path)
    labels = [path.stem, _describe_scenario(scenario)]
    report_path, placement_path = directory / f"{path.stem}.json", directory / f"{path.stem}.blocks"
    start_time = time.monotonic()
    try:
        run_command(
            ["timeout", str(timeout_s), str(binary), "simulate", str(path)]
            + [f"--report={report_path}", f"--placement={placement_path}"]
        )
        run_s = time.monotonic() - start_time
        report = json.loads(report_path.read_text())
        if report["promise_violations"] or not report["archived_bytes"]:
            raise LabError(f"violations={report['promise_violations']} or nothing was archived")
        bound_s = compute_resource_bound(scenario, _read_placement(placement_path))
    except LabError as error:
        return _Result(math.inf, [*labels, f"failed: {str(error)[-120:]}"])
    finally:
        placement_path.unlink(missing_ok=True)
    if scenario.archive.stripe_policy != "locality":
        bound_s = max(bound_s, report["bound_s"], report["node_link_bound_s"])
    archived_fraction = report["archived_bytes"] / report["cold_bytes"]
    ratio = report["elapsed_s"] / (bound_s * archived_fraction)
    times = [f"{seconds:.1f}" for seconds in (report["elapsed_s"], bound_s, report["bound_s"])]
    bottleneck = next(iter(report["bottleneck_links"]), "-")
    return _Result(
        ratio,
        [*labels, f"{ratio:.2f}", *times, f"{archived_fraction:.1%}", bottleneck, f"{run_s:.0f}"],
    )
