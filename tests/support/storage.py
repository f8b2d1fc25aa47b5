"""What the metadata and the disks hold, and ways to damage the disks."""

import itertools
import json
from pathlib import Path
from typing import Any

from support.cluster import Cluster, wait_until

Record = dict[str, Any]
TRANSIENT_COPY_COUNTERS = ("spare_copy_count", "damaged_copy_count", "tombstoned_copy_count")


def list_records(cluster: Cluster, record_type: str) -> list[Record]:
    records = map(json.loads, cluster.run("block", "list", "--json").stdout.splitlines())
    return [record for record in records if record["type"] == record_type]


def list_blocks(cluster: Cluster) -> list[Record]:
    return list_records(cluster, "block")


def list_stripes(cluster: Cluster) -> list[Record]:
    stripes: list[Record] = cluster.run_json("stripe", "list")["stripes"]
    return stripes


def get_space(cluster: Cluster) -> dict[str, int]:
    space: dict[str, int] = cluster.run_json("status")["space"]
    return space


def list_piece_files(cluster: Cluster, node: str = "*") -> list[Path]:
    return list(cluster.directory.glob(f"{node}/pieces/**/{'?' * 32}"))


def run_fsck(cluster: Cluster, *arguments: str) -> Record:
    """Returns the report, and checks that the exit status agrees with it."""
    result = cluster.run("fsck", "--json", *arguments, check=False)
    assert result.stdout, result.stderr
    report: Record = json.loads(result.stdout)
    assert report["ok"] == (result.returncode == 0), result.stderr
    return report


def wait_until_settled(cluster: Cluster) -> None:
    """Waits until no copy is spare, damaged or awaiting deletion."""

    def is_settled() -> bool:
        space = get_space(cluster)
        return not any(space[counter] for counter in TRANSIENT_COPY_COUNTERS)

    wait_until(is_settled, "repair and reclaim to finish")


def wait_until_evacuated(cluster: Cluster, nodes: set[str]) -> None:
    """Waits until no block has a copy on `nodes`."""

    def is_evacuated() -> bool:
        blocks = list_blocks(cluster)
        return all(copy["node"] not in nodes for block in blocks for copy in block["copies"])

    wait_until(is_evacuated, f"the copies on {sorted(nodes)} to be replaced")


def stop_four_data_nodes(cluster: Cluster) -> None:
    """Stops the nodes of four data pieces of a stripe, but no replicated block's last holder."""
    replica_nodes = [
        {copy["node"] for copy in block["copies"]}
        for block in list_blocks(cluster)
        if block["stripe"] is None
    ]
    data_nodes = [piece["node"] for piece in list_stripes(cluster)[0]["pieces"][:10]]
    for nodes in itertools.combinations(data_nodes, 4):
        if not any(holders <= set(nodes) for holders in replica_nodes):
            return cluster.stop(*nodes)
    raise AssertionError(f"any four of data_nodes={data_nodes} hold all replicas of a block")


def flip_byte(path: str | Path, offset: int = 0) -> None:
    with open(path, "r+b") as file:
        file.seek(offset)
        byte = file.read(1)[0]
        file.seek(offset)
        file.write(bytes([byte ^ 0xFF]))
