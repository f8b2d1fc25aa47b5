"""Options that several subcommands share."""

import argparse
import math
import sys
from collections.abc import Callable
from pathlib import Path
from typing import TYPE_CHECKING

from ..cluster_generator import MIN_RACK_COUNT
from ..scenario import Scenario, load_scenario

if TYPE_CHECKING:
    Subparsers = argparse._SubParsersAction[argparse.ArgumentParser]
else:
    Subparsers = argparse._SubParsersAction

STRATEGIES = ("auto", "central", "chain-naive", "archpipe", "ear", "central-priced")


def add_command(
    subparsers: Subparsers, name: str, handler: Callable[[argparse.Namespace], int]
) -> argparse.ArgumentParser:
    """Adds a subcommand whose help text is its handler's docstring."""
    parser = subparsers.add_parser(
        name, help=handler.__doc__, description=handler.__doc__, allow_abbrev=False
    )
    parser.set_defaults(handler=handler)
    return parser


def parse_positive_number(text: str) -> float:
    if not 0 < float(text) < math.inf:
        raise argparse.ArgumentTypeError(f"expected a number above 0, got {text!r}")
    return float(text)


def parse_positive_integer(text: str) -> int:
    if int(text) < 1:
        raise argparse.ArgumentTypeError(f"expected an integer above 0, got {text!r}")
    return int(text)


def add_scenario_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("scenario", type=Path, help="scenario file")
    parser.add_argument("--seed", type=int, help="replaces the scenario's seed")
    parser.add_argument(
        "--scale",
        type=parse_positive_number,
        default=1.0,
        help="multiplies data sizes, link rates and customer load",
    )
    parser.add_argument(
        "--set",
        dest="overrides",
        action="append",
        default=[],
        metavar="KEY=VALUE",
        help="replaces a scenario value, as in data.cold_size=1GiB, "
        "racks.0.count=8 or 'faults=[]'; repeatable",
    )


def get_scenario(arguments: argparse.Namespace) -> Scenario:
    seed_overrides = [] if arguments.seed is None else [f"seed={arguments.seed}"]
    return load_scenario(arguments.scenario, arguments.overrides + seed_overrides, arguments.scale)


def add_configuration_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--config",
        dest="config_overrides",
        action="append",
        default=[],
        metavar="SECTION.KEY=VALUE",
        help="sets a value in the cluster's configuration; repeatable",
    )
    parser.add_argument(
        "--omit",
        dest="omitted_keys",
        type=lambda text: text.split(","),
        action="extend",
        default=[],
        metavar="KEY,KEY",
        help="leaves keys, such as disk_access_ms, out of the topology file",
    )


def _parse_rack_count(text: str) -> int:
    if int(text) < MIN_RACK_COUNT:
        raise argparse.ArgumentTypeError(f"expected at least {MIN_RACK_COUNT}, got {text!r}")
    return int(text)


def add_max_racks_argument(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--max-racks",
        type=_parse_rack_count,
        default=300,
        help="the largest generated cluster; up to about 24 racks fit in the lab",
    )


def find_program(name: str) -> Path:
    """Returns the path of a program that is built beside `stripeline-lab`."""
    return Path(sys.argv[0]).resolve().with_name(name)


def add_binary_argument(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--binary",
        type=lambda text: Path(text).absolute(),
        default=find_program("stripeline"),
        help="the stripeline executable (default: beside this program)",
    )
