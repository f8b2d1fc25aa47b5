"""Replacing voters in the topology loses no write, even if the replaced ones keep running."""

import json
import re
from collections.abc import Callable

import pytest

from support.archival import BUCKET, upload_blocks
from support.cluster import Cluster, wait_until
from support.metalog_cluster import REFUSAL_DURATION_S, VOTERS
from support.objects import verify_objects
from support.polling import poll_until


def write_topology(cluster: Cluster, text: str) -> None:
    path = cluster.directory / "topology.toml"
    path.write_text(text)
    cluster.run("init", "--topology", path, "--dir", cluster.directory)


def list_voters(cluster: Cluster, *states: str) -> set[str]:
    status = json.loads(cluster.run("metadata", "status", "--json", check=False).stdout)
    return {voter["name"] for voter in status["voters"] if voter["state"] in states}


@pytest.mark.parametrize("replaced_count", [1, 2])
def test_one_voter_set_serves(start_cluster: Callable[..., Cluster], replaced_count: int) -> None:
    cluster = start_cluster()
    old_topology = new_topology = cluster.config_path.read_text()
    added = [f"meta{5 + index}" for index in range(replaced_count)]
    for index, name in enumerate(added):
        new_topology = re.sub(
            rf'name = "{VOTERS[index]}"\n(.*)\n.*',
            rf'name = "{name}"\n\1\nport = {9000 + 4 * index}',
            new_topology,
        )
    # Three voters run with each configuration.
    unchanged, restarted = VOTERS[replaced_count:][:2], VOTERS[2 + replaced_count :]
    try:
        write_topology(cluster, new_topology)
        cluster.stop(*restarted)
        cluster.start(*restarted, *added, wait=False)
        assert not poll_until(
            lambda: list_voters(cluster, "writer", "member") & set(added), 2 * REFUSAL_DURATION_S
        )
        wait_until(
            lambda: list_voters(cluster, "mismatched") == set(unchanged), "mismatched voters"
        )

        objects = upload_blocks(cluster, [1000] * 10)
        cluster.stop("gateway0", *unchanged)
        cluster.start("gateway0", *unchanged, *restarted, *added)
        objects |= upload_blocks(cluster, [1000] * 10, prefix="later-")
        verify_objects(cluster.create_s3_client(), BUCKET, objects)
    finally:
        cluster.stop()
        write_topology(cluster, old_topology)
