"""A cluster works if each machine resolves its own `host` to 127.0.1.1, as Debian does."""

import contextlib
import re
import subprocess
from collections.abc import Callable
from pathlib import Path

import pytest

from stripeline_lab.errors import LabError
from support.cluster import STRIPELINE, Cluster, wait_until
from support.namespace_cluster import NamespaceCluster, enter_router_namespace
from support.topology_file import edit_topology


@pytest.fixture
def directory(cleanup: contextlib.ExitStack, create_cluster: Callable[..., Cluster]) -> Path:
    """Enters a network namespace, and returns a directory whose processes stop after the test."""
    try:
        cleanup.enter_context(enter_router_namespace())
    except LabError:
        pytest.skip("this user cannot create namespaces, as in an unprivileged container")
    return create_cluster(start=False, rack_count=3, nodes_per_rack=1).directory


def run_with_hosts(
    cluster: Cluster, addresses: dict[str, str], *arguments: object
) -> subprocess.CompletedProcess[str]:
    """Runs the binary in a mount namespace whose /etc/hosts has `addresses`, by host name."""
    path = cluster.directory / f"hosts-{hash(tuple(addresses.items()))}"
    path.write_text("".join(f"{address} {host}\n" for host, address in addresses.items()))
    script = 'mount --bind "$0" /etc/hosts && exec "$@"'
    command = ["unshare", "--mount", "sh", "-c", script, path, STRIPELINE, *arguments]
    return subprocess.run(
        list(map(str, command)), capture_output=True, text=True, env=cluster.get_environment()
    )


def test_other_machines_reach_every_role(directory: Path) -> None:
    cluster = NamespaceCluster(directory, rack_count=3, nodes_per_rack=1)
    addresses = {entry["name"]: entry["host"] for entry in cluster.list_processes()}
    machines = {name: cluster.enter_machine(name) for name in addresses}
    edit_topology(
        cluster,
        lambda text: re.sub(r'name = "(\w+)"\nhost = ".*"', r'name = "\1"\nhost = "\1"', text),
    )
    start = ("cluster", "up", "--dir", directory, "--timeout", "0s", "--only")
    for name, machine in machines.items():
        with machine:
            result = run_with_hosts(cluster, addresses | {name: "127.0.1.1"}, *start, name)
        assert result.returncode == 0, result.stderr

    def succeeds(*arguments: object) -> bool:
        return run_with_hosts(cluster, addresses, *arguments).returncode == 0

    # With every process running, this only waits for their /health.
    result = run_with_hosts(
        cluster, addresses, "cluster", "up", "--dir", directory, "--timeout", "120s"
    )
    assert result.returncode == 0, result.stderr
    wait_until(lambda: succeeds("archive", "set-share", "0.05"), "the archiver leader answers")


def test_cluster_of_one_machine_stays_on_loopback(directory: Path) -> None:
    cluster = Cluster(
        directory,
        rack_count=3,
        nodes_per_rack=1,
        settings="[cluster]\ntest_stand_in = true\n[gateway]\nplain_http = true",
    )
    edit_topology(cluster, lambda text: text.replace(cluster.host, "machine"))
    result = run_with_hosts(cluster, {"machine": "127.0.1.1"}, "cluster", "up", "--dir", directory)
    assert result.returncode == 0, result.stderr
    lines = subprocess.check_output(["ss", "-Hltun"], text=True).splitlines()
    assert lines and all(line.split()[4].startswith("127.") for line in lines)


def test_gateway_on_a_local_address_exposes_no_other_role(directory: Path) -> None:
    gateway_host = "192.0.2.2"  # A secondary address.
    for command in (
        "link add lan type veth",
        "link set lan up",
        "address add 192.0.2.1/24 dev lan",
        f"address add {gateway_host}/24 dev lan",
    ):
        subprocess.run(["ip", *command.split()], check=True)
    cluster = Cluster(
        directory,
        rack_count=3,
        nodes_per_rack=1,
        settings="[cluster]\ntest_stand_in = true\n[gateway]\nplain_http = true",
    )
    entry = 'name = "gateway0"\nhost = '
    edit_topology(
        cluster,
        lambda text: text.replace(cluster.host, "machine").replace(
            f'{entry}"machine"', f'{entry}"{gateway_host}"'
        ),
    )
    result = run_with_hosts(cluster, {"machine": "127.0.1.1"}, "cluster", "up", "--dir", directory)
    assert result.returncode == 0, result.stderr
    lines = subprocess.check_output(["ss", "-Hltun"], text=True).splitlines()
    hosts = {line.split()[4].rpartition(":")[0] for line in lines}
    assert {host for host in hosts if not host.startswith("127.")} == {gateway_host}
