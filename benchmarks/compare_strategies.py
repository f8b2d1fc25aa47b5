#!/usr/bin/python3
"""Runs every strategy in the model on generated or given scenarios and prints a Markdown table.

Exits with status 1 if `auto` is more than 3% slower than another strategy on any scenario.
"""

import argparse
import json
import math
import os
import random
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from statistics import fmean

BASELINES = ["central-priced", "ear", "archpipe", "central", "chain-naive"]
MAX_SLOWDOWN = 1.03
PLACEMENTS = ["three-rack", "two-rack", "copyset", "any-node"]
STRIPE_POLICIES = ["locality", "random", "locality", "sequential", "locality"]
# Each distribution with its approximate mean in KiB.
BLOCK_SIZES = [
    ('[["256KiB", 1.0]]', 256),
    ('[["1MiB", 1.0]]', 1024),
    ('[["4MiB", 1.0]]', 4096),
    ('[["1MiB", 0.7], ["128KiB..4MiB", 0.3]]', 1060),
    ('[["64KiB..2MiB", 1.0]]', 570),
]
# The time that the uplinks or node links need for three crossings per stripe.
NOMINAL_DURATION_S = 60
MAX_BLOCK_COUNT = 30_000
KIB_PER_MEGABIT = 1e6 / 8 / 1024


def generate_rack_tables(generator: random.Random, block_kib: int) -> tuple[list[str], float]:
    """Returns three or four [[racks]] tables and the total Mbit/s that their racks can send."""
    fastest_uplink = generator.choice([50, 100, 200]) * max(1, block_kib // 1024)
    node_to_uplink_ratio = generator.choice([0.25, 1, 2.5, 20])
    divisors = [1] + sorted(generator.sample([2, 3, 5, 10], generator.choice([2, 3])))
    tables = []
    total_mbit_s = 0.0
    for divisor in divisors:
        count = generator.choice([3, 6, 12, 24] if divisor == 1 else [1, 2, 4, 6])
        nodes_per_rack = generator.choice([4, 5, 8, 16])
        uplink_mbit_s = round(fastest_uplink / divisor)
        node_mbit_s = max(8, round(uplink_mbit_s * node_to_uplink_ratio))
        share = generator.choice([0.3, 0.3, 0.2, 0.5])
        total_mbit_s += count * min(uplink_mbit_s, nodes_per_rack * node_mbit_s / 4)
        tables.append(
            f"[[racks]]\ncount = {count}\nnodes_per_rack = {nodes_per_rack}\n"
            f"node_mbit_s = {node_mbit_s}\nuplink_mbit_s = {uplink_mbit_s}\nlink_share = {share}\n"
        )
    return tables, total_mbit_s


def generate_scenario(number: int) -> str:
    """Returns a scenario file. Any 20 consecutive numbers pair each placement and policy."""
    generator = random.Random(number)
    block_sizes, block_kib = generator.choice(BLOCK_SIZES)
    rack_tables, total_mbit_s = generate_rack_tables(generator, block_kib)
    cold_kib = min(
        round(total_mbit_s * KIB_PER_MEGABIT * NOMINAL_DURATION_S), MAX_BLOCK_COUNT * block_kib
    )
    stripe_policy = STRIPE_POLICIES[number % len(STRIPE_POLICIES)]
    if stripe_policy != "locality":
        cold_kib //= 3
    racks = "\n".join(rack_tables)
    return f"""name = "generated-{number}"
seed = 1

{racks}
[data]
cold_size = "{cold_kib}KiB"
hot_size = "{cold_kib // 8}KiB"
block_sizes = {block_sizes}
placement = "{PLACEMENTS[number % len(PLACEMENTS)]}"
node_skew = {generator.choice([0.0, 0.0, 0.3, 0.6])}
rack_skew = {generator.choice([0.0, 0.0, 0.4, 0.8])}
rack_skew_order = "{generator.choice(["slow-first", "slow-first", "random", "fast-first"])}"

[archive]
link_share = 0.3
stripe_policy = "{stripe_policy}"
max_pieces_per_rack = 4

[reads]
mbit_s = {max(1, round(total_mbit_s / 20))}
sizes = [["16KiB", 0.8], ["64KiB", 0.2]]
zipf = 0.8
cold_fraction = 0.2
"""


@dataclass
class MeanResult:
    """Means over the seeds."""

    elapsed_s: float
    bound_ratio: float = 0
    crossings: float = 0


def simulate_scenario(binary: Path, scenario: Path, strategy: str, seed_count: int) -> MeanResult:
    """A baseline that cannot finish takes an infinite time. Other failures raise RuntimeError."""
    reports = []
    for seed in range(1, seed_count + 1):
        options = ["--strategy", strategy, "--seed", str(seed), "--json"]
        result = subprocess.run(
            [binary, "simulate", scenario, *options], capture_output=True, text=True, check=False
        )
        if strategy != "auto" and "the batch cannot finish" in result.stderr:
            return MeanResult(elapsed_s=math.inf)
        if result.returncode != 0:
            raise RuntimeError(f"{scenario} with {' '.join(options)}: {result.stderr.strip()}")
        reports.append(json.loads(result.stdout))
    return MeanResult(
        elapsed_s=fmean(report["elapsed_s"] for report in reports),
        bound_ratio=fmean(
            report["elapsed_s"] / max(report["bound_s"], report.get("node_link_bound_s", 0))
            for report in reports
        ),
        crossings=fmean(report["crossings_per_stripe"] for report in reports),
    )


def compare_strategies(
    binary: Path, scenarios: list[Path], seed_count: int, job_count: int
) -> float:
    """Prints one row per scenario and returns the largest ratio of `auto` to a baseline."""
    header = ["Scenario", "`auto` s", "/ bound", "Crossings"] + [f"`{name}`" for name in BASELINES]
    print("| " + " | ".join(header) + " |\n" + "|---" * len(header) + "|")
    worst_slowdown = 0.0
    with ThreadPoolExecutor(job_count) as executor:
        runs = [
            [
                executor.submit(simulate_scenario, binary, path, name, seed_count)
                for name in ["auto", *BASELINES]
            ]
            for path in scenarios
        ]
        for path, futures in zip(scenarios, runs):
            auto, *baselines = [future.result() for future in futures]
            speedups = [baseline.elapsed_s / auto.elapsed_s for baseline in baselines]
            worst_slowdown = max(worst_slowdown, 1 / min(speedups))
            cells = [
                path.stem,
                f"{auto.elapsed_s:.1f}",
                f"{auto.bound_ratio:.2f}",
                f"{auto.crossings:.2f}",
            ]
            cells += [f"{speedup:.2f}x" if speedup < math.inf else "stalls" for speedup in speedups]
            print("| " + " | ".join(cells) + " |", flush=True)
    return worst_slowdown


def write_generated_scenarios(directory: Path, numbers: range) -> list[Path]:
    directory.mkdir(parents=True, exist_ok=True)
    paths = [directory / f"generated-{number}.toml" for number in numbers]
    for number, path in zip(numbers, paths):
        path.write_text(generate_scenario(number))
    return paths


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenarios", nargs="*", type=Path, help="default: generated scenarios")
    parser.add_argument("--binary", type=Path, default=Path("build/bin/stripeline"))
    parser.add_argument("--count", type=int, default=20, help="scenarios to generate")
    parser.add_argument("--first-number", type=int, default=1, help="of the generated scenarios")
    parser.add_argument("--seed-count", type=int, default=3, help="runs to average per scenario")
    parser.add_argument("--output-directory", type=Path, help="keeps the generated files")
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)))
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as temporary_directory:
        scenarios = arguments.scenarios or write_generated_scenarios(
            arguments.output_directory or Path(temporary_directory),
            range(arguments.first_number, arguments.first_number + arguments.count),
        )
        worst_slowdown = compare_strategies(
            arguments.binary, scenarios, arguments.seed_count, arguments.jobs
        )
    print(f"\nLargest time of `auto` relative to another strategy: {worst_slowdown:.3f}")
    return 0 if worst_slowdown <= MAX_SLOWDOWN else 1


if __name__ == "__main__":
    sys.exit(main())
