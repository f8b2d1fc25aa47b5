#!/usr/bin/python3
"""Copies configuration and keys from a `stripeline init` directory to each host; starts its roles.

Stripeline must be installed on every host. Roles that already run are left running.
"""

import argparse
import json
import re
import shlex
import subprocess
import sys
import tempfile
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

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


def format_mount_unit(path: str) -> str:
    """Returns the name of the mount unit of `path`, as `systemd-escape --path` does."""
    escaped = re.sub(rb"^\.|[^\w/:.]", lambda match: b"\\x%02x" % match[0][0], path[1:].encode())
    return escaped.decode().replace("/", "-") + ".mount"


def create_mount_dependencies(process: dict[str, Any], directory: Path) -> str:
    """Returns a drop-in that makes the unit of `process` wait for its file systems."""
    paths = process.get("disks", [process["data_directory"]])
    if len(paths) > 1:
        # One disk that fails to mount, or is unmounted, must not stop the others.
        names = " ".join(map(format_mount_unit, paths))
        return f"[Unit]\nWants={names}\nAfter={names}\n"
    path = Path(paths[0])
    if path.is_relative_to(directory):
        path = SERVICE_DIRECTORY / path.relative_to(directory)
    quoted_path = json.dumps(str(path).replace("%", "%%"), ensure_ascii=False)
    return f"[Unit]\nRequiresMountsFor={quoted_path}\n"


def list_units_by_host(directory: Path) -> dict[str, dict[str, str]]:
    """Returns the mount dependencies of each unit of each host."""
    units: dict[str, dict[str, str]] = defaultdict(dict)
    for process in json.loads((directory / "cluster.json").read_text())["processes"]:
        name = f"stripeline-{process['role']}@{process['name']}"
        units[process["host"]][name] = create_mount_dependencies(process, directory.resolve())
    return units


def create_remote_script(host: str, units: dict[str, str], detached_directory: str | None) -> str:
    directory = detached_directory or SERVICE_DIRECTORY
    commands = [["mkdir", "-p", directory], ["tar", "-x", "--no-same-owner", "-C", directory]]
    if detached_directory:
        selection = ["--dir", directory, "--host", host]
        commands.append(["stripeline", "cluster", "up", *selection, "--timeout", "0s"])
    else:
        commands.append(["chown", "-R", "stripeline:", directory])
        for name, dependencies in units.items():
            drop_in_directory = f"/etc/systemd/system/{name}.service.d"
            commands.append(["mkdir", "-p", drop_in_directory])
            commands.append(
                ["sh", "-c", 'printf %s "$1" > "$0"/mounts.conf', drop_in_directory, dependencies]
            )
        commands.append(["systemctl", "daemon-reload"])
        commands.append(["systemctl", "enable", "--now", *units])
    return " && ".join(map(shlex.join, commands))


def deploy_host(arguments: argparse.Namespace, host: str, units: dict[str, str]) -> bool:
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
