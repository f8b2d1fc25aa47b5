#!/usr/bin/python3
"""Copies configuration and keys from a `stripeline init` directory to each host; starts its roles.

Stripeline must be installed on every host. Roles that already run are left running.
"""

import argparse
import json
import shlex
import subprocess
import sys
import tempfile
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

PARALLEL_HOST_COUNT = 32
# The packaged systemd units read their configuration from here.
SERVICE_DIRECTORY = "/var/lib/stripeline"


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="stripeline-deploy", description=__doc__)
    parser.add_argument("directory", type=Path, help="the output of `stripeline init`")
    parser.add_argument("hosts", nargs="*", help="default: every host of the configuration")
    parser.add_argument("--remote-shell", default="ssh", help="run as `COMMAND HOST SCRIPT`")
    parser.add_argument(
        "--detached",
        metavar="REMOTE_DIRECTORY",
        help="run the roles from this directory with `cluster up`, without systemd or root",
    )
    return parser.parse_args()


def list_units_by_host(directory: Path) -> dict[str, list[str]]:
    units = defaultdict(list)
    for process in json.loads((directory / "cluster.json").read_text())["processes"]:
        units[process["host"]].append(f"stripeline-{process['role']}@{process['name']}")
    return units


def create_remote_script(host: str, units: list[str], detached_directory: str | None) -> str:
    directory = detached_directory or SERVICE_DIRECTORY
    commands = [["mkdir", "-p", directory], ["tar", "-x", "--no-same-owner", "-C", directory]]
    if detached_directory:
        selection = ["--dir", directory, "--host", host]
        commands.append(["stripeline", "cluster", "up", *selection, "--timeout", "0s"])
    else:
        commands.append(["chown", "-R", "stripeline:", directory])
        commands.append(["systemctl", "enable", "--now", *units])
    return " && ".join(map(shlex.join, commands))


def deploy_host(arguments: argparse.Namespace, host: str, units: list[str]) -> bool:
    """Prints the outcome and returns whether it was a success."""

    def run(*command: str | Path, input_bytes: bytes = b"") -> bytes:
        return subprocess.run(command, input=input_bytes, capture_output=True, check=True).stdout

    try:
        with tempfile.TemporaryDirectory() as staging_directory:
            selection = ["--dir", arguments.directory, "--host", host]
            run("stripeline", "cluster", "export", *selection, "--output", staging_directory)
            archive = run("tar", "-c", "-C", staging_directory, ".")
        script = create_remote_script(host, units, arguments.detached)
        run(*shlex.split(arguments.remote_shell), host, script, input_bytes=archive)
    except subprocess.CalledProcessError as error:
        print(f"{host}: {error.stderr.decode(errors='replace').strip()}", file=sys.stderr)
        return False
    print(f"{host}: started {len(units)} processes")
    return True


def main() -> int:
    arguments = parse_arguments()
    try:
        units = list_units_by_host(arguments.directory)
        with ThreadPoolExecutor(PARALLEL_HOST_COUNT) as pool:
            hosts = arguments.hosts or list(units)
            outcomes = list(pool.map(lambda host: deploy_host(arguments, host, units[host]), hosts))
    except OSError as error:
        print(f"stripeline-deploy: {error}", file=sys.stderr)
        return 1
    return 0 if all(outcomes) else 1


if __name__ == "__main__":
    sys.exit(main())
