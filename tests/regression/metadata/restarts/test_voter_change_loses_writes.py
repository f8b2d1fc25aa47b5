"""Replacing voters in the topology loses no write, even if the replaced ones keep running."""

import contextlib
import json
import random
import re
from collections.abc import Callable, Iterator, Sequence

import pytest

from support.archival import BUCKET, upload_blocks
from support.cluster import Cluster, wait_until
from support.metalog_cluster import REFUSAL_DURATION_S, VOTERS
from support.monitoring import is_healthy, wait_for_writer, wait_until_healthy
from support.objects import verify_objects
from support.polling import poll_until
from support.raw_s3 import RawS3Client


def write_topology(cluster: Cluster, text: str) -> None:
    path = cluster.directory / "topology.toml"
    path.write_text(text)
    cluster.run("init", "--topology", path, "--dir", cluster.directory)


def list_voters(cluster: Cluster, *states: str) -> set[str]:
    status = json.loads(cluster.run("metadata", "status", "--json", check=False).stdout)
    return {voter["name"] for voter in status["voters"] if voter["state"] in states}


@contextlib.contextmanager
def replace_voters(cluster: Cluster, removed: Sequence[str]) -> Iterator[list[str]]:
    """Writes a topology with other voters in place of `removed`, and yields their names."""
    old_topology = new_topology = cluster.config_path.read_text()
    added = [f"meta{5 + index}" for index in range(len(removed))]
    for index, name in enumerate(added):
        new_topology = re.sub(
            rf'name = "{removed[index]}"\n(.*)\n.*',
            rf'name = "{name}"\n\1\nport = {9000 + 4 * index}',
            new_topology,
        )
    try:
        write_topology(cluster, new_topology)
        yield added
    finally:
        cluster.stop()
        write_topology(cluster, old_topology)


@pytest.mark.parametrize("replaced_count", [1, 2])
def test_one_voter_set_serves(start_cluster: Callable[..., Cluster], replaced_count: int) -> None:
    cluster = start_cluster()
    # Three voters run with each configuration.
    unchanged, restarted = VOTERS[replaced_count:][:2], VOTERS[2 + replaced_count :]
    with replace_voters(cluster, VOTERS[:replaced_count]) as added:
        cluster.stop(*restarted)
        cluster.start(*restarted, *added, wait=False)
        assert not poll_until(
            lambda: list_voters(cluster, "writer", "member") & set(added), 2 * REFUSAL_DURATION_S
        )
        wait_until(
            lambda: list_voters(cluster, "mismatched") == set(unchanged), "mismatched voters"
        )

        objects = upload_blocks(cluster, [1000] * 10)
        # An added voter may become the writer, so its clients need the new list.
        clients = ["gateway0", *(node["name"] for node in cluster.list_processes("node"))]
        cluster.stop(*clients, *unchanged)
        cluster.start(*clients, *unchanged, *restarted, *added)
        objects |= upload_blocks(cluster, [1000] * 10, prefix="later-")
        verify_objects(cluster.create_s3_client(), BUCKET, objects)


@pytest.mark.parametrize("replaced_count", [1, 2])
def test_crash_during_rolling_change_loses_no_write(
    create_cluster: Callable[..., Cluster], replaced_count: int
) -> None:
    cluster = create_cluster(rack_count=3, nodes_per_rack=1)
    objects = upload_blocks(cluster, [1000])
    writer = wait_for_writer(cluster)
    others = [name for name in VOTERS if name != writer]
    removed, kept = others[:replaced_count], [*others[replaced_count:], writer]
    # With the added voters, these would be a quorum of the new list.
    early = kept[: 3 - replaced_count]

    def put_objects(phase: str) -> None:
        # The first is empty, so that it commits although the nodes do not know the writer.
        for index in range(10):
            key, body = f"{phase}-{index}", random.randbytes(1000 * index)
            if (
                RawS3Client(cluster)
                .send_request("PUT", f"/{BUCKET}/{key}", body, timeout_s=2)
                .status_code
                != 200
            ):
                break
            objects[key] = body

    with replace_voters(cluster, removed) as added:
        # As after stripeline-deploy, the added voters start and the removed ones keep running.
        cluster.stop("gateway0", *early)
        for names in (early, added, ["gateway0"]):
            cluster.start(*names, wait=False)
        poll_until(
            lambda: list_voters(cluster, "writer") & {*added, *early}, 2 * REFUSAL_DURATION_S
        )
        poll_until(lambda: is_healthy(cluster, "gateway0"), REFUSAL_DURATION_S)
        put_objects("first-restart")

        cluster.stop(*early)
        poll_until(lambda: list_voters(cluster, "writer") & set(kept), 3 * REFUSAL_DURATION_S)
        put_objects("crash")

        for name in kept:
            cluster.stop(name)
            cluster.start(name, wait=False)
            wait_until(
                lambda name=name: name not in list_voters(cluster, "unreachable"), f"{name} to run"
            )
        wait_until_healthy(cluster, *kept, *added, "gateway0")
        verify_objects(cluster.create_s3_client(), BUCKET, objects)
