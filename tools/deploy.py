#!/usr/bin/python3
"""Copies configuration and keys from a `stripeline init` directory to each host; starts its roles.

Stripeline must be installed on every host. Roles that already run are left running.
"""

import argparse
import itertools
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

# The data directories of each systemd unit.
Units = dict[str, list[Path]]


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


def list_remote_paths(process: dict[str, Any], directory: Path) -> list[Path]:
    """Returns the data directories of `process` as its unit sees them."""
    return [
        SERVICE_DIRECTORY / path.relative_to(directory) if path.is_relative_to(directory) else path
        for path in map(Path, process.get("disks", [process["data_directory"]]))
    ]


def list_with_parents(paths: list[Path]) -> list[Path]:
    return sorted({entry for path in paths for entry in [path, *path.parents] if entry.name})


def create_mount_dependencies(paths: list[Path]) -> str:
    """Returns a drop-in that makes a unit wait for the file systems of `paths`."""
    if len(paths) > 1:
        # One disk that fails to mount, or is unmounted, must not stop the others. Any parent may
        # be the mount point, and systemd ignores a wanted unit that does not exist.
        names = " ".join(format_mount_unit(str(path)) for path in list_with_parents(paths))
        return f"[Unit]\nWants={names}\nAfter={names}\n"
    quoted_path = json.dumps(str(paths[0]).replace("%", "%%"), ensure_ascii=False)
    return f"[Unit]\nRequiresMountsFor={quoted_path}\n"


def list_units_by_host(directory: Path) -> dict[str, Units]:
    units: dict[str, Units] = defaultdict(dict)
    for process in json.loads((directory / "cluster.json").read_text())["processes"]:
        name = f"stripeline-{process['role']}@{process['name']}"
        units[process["host"]][name] = list_remote_paths(process, directory.resolve())
    return units


def create_chown_command(paths: list[Path], *options: str) -> str:
    """Returns a command that gives the service those `paths` that exist in its directory."""
    owned_paths = shlex.join(str(path) for path in paths if path.is_relative_to(SERVICE_DIRECTORY))
    chown = shlex.join(["chown", *options, "stripeline:"])
    return f'for path in {owned_paths}; do [ ! -e "$path" ] || {chown} "$path" || exit; done'


def create_remote_script(
    host: str, units: Units, exported_paths: list[Path], detached_directory: str | None
) -> str:
    directory = detached_directory or SERVICE_DIRECTORY
    commands: list[list[str] | str] = [
        ["mkdir", "-p", directory],
        ["tar", "-x", "--no-same-owner", "-C", directory],
    ]
    if detached_directory:
        selection = ["--dir", directory, "--host", host]
        commands.append(["stripeline", "cluster", "up", *selection, "--timeout", "0s"])
    else:
        files = [SERVICE_DIRECTORY / path for path in exported_paths]
        commands.append(
            create_chown_command(list_with_parents([*files, *itertools.chain(*units.values())]))
        )
        for name, paths in units.items():
            # A running role creates and removes files, which would make the traversal fail.
            is_active = shlex.join(["systemctl", "is-active", "--quiet", name])
            commands.append(f"if ! {is_active}; then {create_chown_command(paths, '-R')}; fi")
            drop_in_directory = f"/etc/systemd/system/{name}.service.d"
            dependencies = create_mount_dependencies(paths)
            commands.append(["mkdir", "-p", drop_in_directory])
            commands.append(
                ["sh", "-c", 'printf %s "$1" > "$0"/mounts.conf', drop_in_directory, dependencies]
            )
        commands.append(["systemctl", "daemon-reload"])
        commands.append(["systemctl", "enable", "--now", *units])
    return " && ".join(part if isinstance(part, str) else shlex.join(part) for part in commands)


def deploy_host(arguments: argparse.Namespace, host: str, units: Units) -> bool:
    """Prints the outcome and returns whether it was a success."""

    def run(*command: str | Path, input_bytes: bytes = b"") -> bytes:
        return subprocess.run(command, input=input_bytes, capture_output=True, check=True).stdout

    try:
        with tempfile.TemporaryDirectory() as staging_directory:
            selection = ["--dir", arguments.directory, "--host", host]
            run("stripeline", "cluster", "export", *selection, "--output", staging_directory)
            archive = run("tar", "-c", "-C", staging_directory, ".")
            paths = [
                path.relative_to(staging_directory) for path in Path(staging_directory).rglob("*")
            ]
        script = create_remote_script(host, units, paths, arguments.detached)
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
