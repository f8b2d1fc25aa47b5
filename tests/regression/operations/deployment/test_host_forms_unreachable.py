"""Each form of `host` that `init` accepts gives a working cluster."""

import socket
import ssl
import subprocess
from collections import defaultdict
from pathlib import Path

import pytest

from regression.operations.deployment.test_host_resolves_to_loopback import (  # noqa: F401
    directory,
    run_with_hosts,
)
from support.cluster import RESERVATION_PORT, Cluster
from support.topology_file import edit_topology

IPV4_ADDRESS, IPV6_ADDRESS = "192.0.2.1", "2001:db8::1"
UNLISTED_ADDRESS = "2001:db8::2"
REMOTE_ADDRESS = "198.51.100.1"  # Of another machine, to which there is no route.


@pytest.fixture
def cluster(directory: Path) -> Cluster:  # noqa: F811
    for command in (
        "link add lan type veth",
        "link set veth0 up",
        "link set lan up",
        f"address add {IPV4_ADDRESS}/24 dev lan",
        f"address add {IPV6_ADDRESS}/64 dev lan nodad",
        f"address add {UNLISTED_ADDRESS}/64 dev lan nodad",
    ):
        subprocess.run(["ip", *command.split()], check=True)
    settings = "[cluster]\ntest_stand_in = true"
    return Cluster(directory, rack_count=3, nodes_per_rack=1, settings=settings)


def start_with_host(cluster: Cluster, host: str, records: dict[str, str]) -> None:
    edit_topology(cluster, lambda text: text.replace(cluster.host, host))
    result = run_with_hosts(cluster, records, "cluster", "up", "--dir", cluster.directory)
    assert result.returncode == 0, result.stderr


def connect_to_gateway(cluster: Cluster, address: str, server_name: str) -> None:
    """Raises an exception unless the TLS handshake succeeds."""
    context = ssl.create_default_context(cafile=cluster.directory / "certs/ca.crt")
    with socket.create_connection((address, cluster.get_process("gateway0")["port"])) as connection:
        context.wrap_socket(connection, server_hostname=server_name).close()


def test_non_canonical_ipv6_address(cluster: Cluster) -> None:
    start_with_host(cluster, "2001:0db8::0001", {})
    connect_to_gateway(cluster, IPV6_ADDRESS, IPV6_ADDRESS)


def test_name_with_final_dot(cluster: Cluster) -> None:
    name = "store.example.test"
    start_with_host(cluster, f"{name}.", {f"{name} {name}.": IPV4_ADDRESS})
    connect_to_gateway(cluster, IPV4_ADDRESS, name)  # S3 clients remove the final dot.


def test_name_with_several_addresses(cluster: Cluster) -> None:
    ipv4_record = {"store": IPV4_ADDRESS}
    ipv6_record = {"store store6": IPV6_ADDRESS}
    start_with_host(cluster, "store", ipv4_record | ipv6_record | {"store remote": REMOTE_ADDRESS})

    hosts_by_port = defaultdict(set)
    for line in subprocess.check_output(["ss", "-Hltn"], text=True).splitlines():
        host, _, port = line.split()[3].rpartition(":")
        hosts_by_port[port].add(host.strip("[]"))
    del hosts_by_port[str(RESERVATION_PORT)]
    assert hosts_by_port
    for port, hosts in hosts_by_port.items():
        assert hosts == {IPV4_ADDRESS, IPV6_ADDRESS}, f"port={port}"

    # The last client prefers an address that refuses connections.
    for records in (ipv4_record, ipv6_record, ipv4_record | {"store stale": UNLISTED_ADDRESS}):
        result = run_with_hosts(cluster, records, "metadata", "status")
        assert result.returncode == 0, f"records={records}: {result.stderr}"

    for address in (IPV4_ADDRESS, IPV6_ADDRESS):
        connect_to_gateway(cluster, address, "store")
