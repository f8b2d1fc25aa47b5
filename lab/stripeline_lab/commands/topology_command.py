"""`stripeline-lab topology`: a scenario's cluster on separate machines."""

import argparse
from pathlib import Path

from ..topology import ROLE_PORTS, assign_machines, format_topology
from .arguments import (
    Subparsers,
    add_command,
    add_configuration_arguments,
    add_scenario_arguments,
    get_scenario,
)

_MAX_META_GROUP_COUNT = 16


def define_commands(subparsers: Subparsers) -> None:
    parser = add_command(subparsers, "topology", print_topology)
    add_scenario_arguments(parser)
    add_configuration_arguments(parser)
    for role in ROLE_PORTS:
        parser.add_argument(
            f"--{role}-hosts",
            dest=role,
            nargs="+",
            required=True,
            metavar="HOST",
            help="one for each node, or for each rack" if role == "node" else f"one {role} on each",
        )
    parser.add_argument(
        "--meta-groups",
        type=int,
        choices=range(1, _MAX_META_GROUP_COUNT + 1),
        default=1,
        metavar="COUNT",
        help="each has a voter on every meta host",
    )
    parser.add_argument(
        "--data-directory", type=Path, required=True, help="holds the disks of each machine"
    )


def print_topology(arguments: argparse.Namespace) -> int:
    """Prints the topology file of a scenario's cluster on separate machines."""
    scenario = get_scenario(arguments)
    addresses = {role: getattr(arguments, role) for role in ROLE_PORTS}
    hosts = assign_machines(scenario, addresses, arguments.meta_groups)
    directories = {
        disk: arguments.data_directory / disk for host in hosts for disk in host.list_disks()
    }
    overrides, omitted_keys = arguments.config_overrides, arguments.omitted_keys
    print(format_topology(scenario, hosts, directories, overrides, omitted_keys))
    return 0
