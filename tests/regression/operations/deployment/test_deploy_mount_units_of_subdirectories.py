"""stripeline-deploy orders a node after the mounts of `disks` that lie below their mount points."""

import os
import re
import subprocess
import sys
from pathlib import Path

from support.cluster import BINARY_DIRECTORY, REPOSITORY_DIRECTORY, create_topology, run_stripeline

DISKS = [Path(f"/srv/d{index}/stripeline") for index in range(2)]


def test_node_is_ordered_after_mounts(tmp_path: Path) -> None:
    directory = tmp_path / "cluster"
    topology_path = tmp_path / "topology.toml"
    topology_path.write_text(
        create_topology("127.0.0.1", rack_count=3, nodes_per_rack=1, node_disks={"r0n0": DISKS})
    )
    run_stripeline("init", "--topology", topology_path, "--dir", directory)
    shell = tmp_path / "record.sh"  # Records the remote script without running it.
    shell.write_text('cat > /dev/null; printf %s "$2" > "$0.out"\n')
    subprocess.run(
        [
            sys.executable,
            REPOSITORY_DIRECTORY / "tools/deploy.py",
            directory,
            "--remote-shell",
            f"sh {shell}",
        ],
        env=os.environ | {"PATH": f"{BINARY_DIRECTORY}:{os.environ['PATH']}"},
        check=True,
    )
    lines = re.findall(r"^\w+=.*srv.*$", Path(f"{shell}.out").read_text(), re.MULTILINE)
    assert any("srv-d0.mount" in line or "MountsFor=" in line for line in lines), lines
