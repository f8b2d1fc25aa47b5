"""`init` refuses a new voter whose `host` is an IPv4 address in a form that etcd cannot use."""

from collections.abc import Callable

import pytest

from support.cluster import Cluster, run_stripeline


def replace_host(cluster: Cluster, name: str, host: str) -> str:
    """Returns the topology with `host` as the host of the process `name`."""
    text = (cluster.directory / "topology.toml").read_text()
    prefix = f'name = "{name}"\nhost = '
    assert prefix in text
    return text.replace(f'{prefix}"{cluster.host}"', f'{prefix}"{host}"')


def run_init(cluster: Cluster, topology: str) -> tuple[int, str]:
    path = cluster.directory / "edited.toml"
    path.write_text(topology)
    result = run_stripeline("init", "--topology", path, "--dir", cluster.directory, check=False)
    return result.returncode, result.stderr


@pytest.mark.parametrize("host", ["127.0.0.010", "127.8", "0x7f.0.0.8", "2130706440"])
def test_new_voter_host_is_refused(create_cluster: Callable[..., Cluster], host: str) -> None:
    cluster = create_cluster(start=False, rack_count=3, nodes_per_rack=1)
    config = cluster.config_path.read_text()
    status, error = run_init(cluster, replace_host(cluster, "meta0", host))
    assert status != 0 and "denotes 127.0.0.8" in error
    assert cluster.config_path.read_text() == config


def test_node_and_existing_voter_keep_their_host(create_cluster: Callable[..., Cluster]) -> None:
    cluster = create_cluster(start=False, rack_count=3, nodes_per_rack=1)
    assert run_init(cluster, replace_host(cluster, "r0n0", "127.0.0.001"))[0] == 0
    topology = replace_host(cluster, "meta0", "127.0.0.001")
    cluster.config_path.write_text(topology)
    assert run_init(cluster, topology)[0] == 0
