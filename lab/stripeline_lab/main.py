"""The `stripeline-lab` command line."""

import argparse
import logging
import signal
import sys

from .commands import (
    cap_command,
    cluster_commands,
    generate_command,
    machine_commands,
    plot_command,
    run_command,
    survey_command,
    sweep_command,
    topology_command,
)
from .errors import LabError

_INTERRUPTED_STATUS = 130


def main() -> int:
    parser = argparse.ArgumentParser(
        prog="stripeline-lab",
        description="Runs Stripeline on shaped links and checks its promises from the outside.",
    )
    subparsers = parser.add_subparsers(required=True, metavar="COMMAND")
    for module in (
        run_command,
        sweep_command,
        generate_command,
        survey_command,
        plot_command,
        topology_command,
        machine_commands,
        cluster_commands,
        cap_command,
    ):
        module.define_commands(subparsers)
    arguments = parser.parse_args()
    logging.basicConfig(format="%(asctime)s %(message)s", datefmt="%H:%M:%S")
    logging.getLogger(__package__).setLevel(logging.INFO)
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        return int(arguments.handler(arguments))
    except (LabError, OSError) as error:
        print(f"stripeline-lab: {error}", file=sys.stderr)
        return 1
    except KeyboardInterrupt:
        print("stripeline-lab: interrupted", file=sys.stderr)
        return _INTERRUPTED_STATUS
