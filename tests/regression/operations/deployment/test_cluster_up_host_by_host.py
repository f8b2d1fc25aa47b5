"""`cluster export` and `cluster up --host`, run on one host after another, start the cluster."""

import contextlib
import itertools
import re
from collections.abc import Callable
from pathlib import Path

from support.cluster import Cluster
from support.polling import poll_until
from support.topology_file import edit_topology


def test_hosts_start_one_after_another(
    tmp_path: Path, create_cluster: Callable[..., Cluster], cleanup: contextlib.ExitStack
) -> None:
    cluster = create_cluster(start=False, rack_count=3, nodes_per_rack=1)
    hosts = [f"{cluster.host.removesuffix('.1')}.{index + 1}" for index in range(5)]
    assignments = itertools.cycle(hosts)
    edit_topology(
        cluster, lambda text: re.sub(re.escape(cluster.host), lambda _: next(assignments), text)
    )
    for host in hosts:
        directory = tmp_path / host
        cluster.run(
            "cluster", "export", "--host", host, "--dir", cluster.directory, "--output", directory
        )
        cleanup.callback(cluster.run, "cluster", "down", "--dir", directory)
        cluster.run("cluster", "up", "--host", host, "--dir", directory)
    assert poll_until(lambda: cluster.run("metadata", "status", check=False).returncode == 0, 20)
