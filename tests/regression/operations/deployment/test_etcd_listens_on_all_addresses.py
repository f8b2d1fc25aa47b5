"""With a name as a voter's `host`, etcd listens only on that name's address."""

import contextlib
import subprocess
from collections.abc import Callable

import pytest

from stripeline_lab.errors import LabError
from support.cluster import Cluster
from support.namespace_cluster import enter_router_namespace


def test_listeners_are_on_loopback(
    cleanup: contextlib.ExitStack, create_cluster: Callable[..., Cluster]
) -> None:
    try:
        cleanup.enter_context(enter_router_namespace())
    except LabError:
        pytest.skip("this user cannot create namespaces, as in an unprivileged container")
    cluster = create_cluster(start=False, rack_count=3, nodes_per_rack=1)
    path = cluster.directory / "topology.toml"
    path.write_text(path.read_text().replace(cluster.host, "localhost"))
    cluster.run("init", "--topology", path, "--dir", cluster.directory)
    cluster.start()
    lines = subprocess.check_output(["ss", "-Hltn"], text=True).splitlines()
    hosts = {line.split()[3].rpartition(":")[0] for line in lines}
    hosts.discard(cluster.host)  # The test's reservation of that address.
    assert hosts in ({"127.0.0.1"}, {"[::1]"})
