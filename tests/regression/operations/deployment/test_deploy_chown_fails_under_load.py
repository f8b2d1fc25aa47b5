"""stripeline-deploy runs no `chown` on a node's temporary files, whose removal makes it fail."""

import os
import shutil
import subprocess
import sys
from collections.abc import Callable
from pathlib import Path

import pytest

from support.cluster import BINARY_DIRECTORY, REPOSITORY_DIRECTORY, Cluster


@pytest.mark.parametrize("is_running", [True, False])
def test_chown_skips_the_files_of_running_roles(
    tmp_path: Path, create_cluster: Callable[..., Cluster], is_running: bool
) -> None:
    cluster = create_cluster(start=False, rack_count=3, nodes_per_rack=1)
    temporary_file = tmp_path / "service/r0n0/incoming/copy"
    temporary_file.parent.mkdir(parents=True)
    temporary_file.touch()
    log_path = tmp_path / "chown.log"
    log_path.touch()
    substitutions = (
        f"s,/var/lib/stripeline,{tmp_path}/service,g; s,/etc/systemd,{tmp_path}/systemd,g; "
        f"s, stripeline: , {os.getuid()} ,g"
    )
    shell = tmp_path / "shell.sh"  # Runs the remote script locally, in tmp_path.
    shell.write_text(
        f'systemctl() {{ [ "$1" != is-active ] || {str(is_running).lower()}; }}\n'
        f"""eval "$(printf %s "$2" | sed '{substitutions}')"\n"""
    )
    chown = tmp_path / "bin/chown"
    chown.parent.mkdir()
    chown.write_text(f'#!/bin/sh\nexec {shutil.which("chown")} --verbose "$@" >> {log_path}\n')
    chown.chmod(0o700)
    command = [sys.executable, str(REPOSITORY_DIRECTORY / "tools/deploy.py")]
    subprocess.run(
        [*command, cluster.directory, "--remote-shell", f"sh {shell}"],
        env=os.environ | {"PATH": f"{chown.parent}:{BINARY_DIRECTORY}:{os.environ['PATH']}"},
        check=True,
    )
    assert (str(temporary_file) in log_path.read_text()) != is_running
    for name in ("stripeline.toml", "certs", "certs/r0n0.key", "r0n0"):
        assert f"service/{name}'" in log_path.read_text()
