"""A process proves which member of the cluster it is, and has its machine to itself."""

import re
import shutil
import subprocess
from pathlib import Path

import pytest

from support.cluster import STRIPELINE, Cluster, create_topology, run_stripeline, wait_until
from support.s3 import create_bucket, read_object
from support.tcp_forwarder import forward_port

STAND_IN = "[cluster]\ntest_stand_in = true\n"


def create_separate_hosts_topology(**topology: int) -> str:
    """Returns a topology in which each process has a host name of its own."""
    text = create_topology("HOST", **topology)
    return re.sub(r'name = "(\w+)"\nhost = "HOST"', r'name = "\1"\nhost = "\1.invalid"', text)


def run_init(directory: Path, topology: str) -> subprocess.CompletedProcess[str]:
    path = directory / "topology.toml"
    path.write_text(topology)
    return run_stripeline("init", "--topology", path, "--dir", directory, check=False)


@pytest.mark.parametrize("first, second", [("r0n0", "r0n1"), ("r0n0", "r1n0"), ("meta0", "meta4")])
def test_two_nodes_or_voters_on_one_host_are_refused(
    tmp_path: Path, first: str, second: str
) -> None:
    separate = create_separate_hosts_topology()
    shared = separate.replace(f"{second}.invalid", f"{first}.INVALID")
    result = run_init(tmp_path, shared)
    assert result.returncode == 1
    assert f"{second} shares the machine host={first}.INVALID with {first}" in result.stderr

    assert run_init(tmp_path, STAND_IN + shared).returncode == 0
    config_path = tmp_path / "stripeline.toml"
    config_path.write_text(shared)
    result = run_stripeline("node", "--config", config_path, "--name=r2n0", check=False)
    assert result.returncode == 1 and "shares the machine" in result.stderr


def test_one_host_may_run_one_process_of_each_role(tmp_path: Path) -> None:
    topology = create_separate_hosts_topology(read_replica_count=1)
    for name in ("meta0", "meta5", "gateway0", "archiver0"):
        topology = topology.replace(f"{name}.invalid", "r0n0.invalid")
    assert run_init(tmp_path, topology).returncode == 0


def test_second_node_on_a_machine_is_refused_under_another_host_name(create_cluster) -> None:
    cluster = create_cluster(start=False, rack_count=3, nodes_per_rack=1)
    # The resolver accepts these short forms of a loopback address; the topology sees host names.
    octets = cluster.host.split(".")
    prefix = f"{octets[0]}.{octets[1]}"
    topology = cluster.config_path.read_text()
    for index, name in enumerate(("r0n0", "r1n0")):
        host = f"{prefix}.{int(octets[2]) * 256 + 2 + index}"
        topology = topology.replace(
            f'"{name}"\nhost = "{cluster.host}"', f'"{name}"\nhost = "{host}"'
        )
    assert run_init(cluster.directory, topology).returncode == 0
    cluster.start(*(f"meta{index}" for index in range(5)), "r0n0")

    command = [STRIPELINE, "node", "--config", cluster.config_path, "--name=r1n0"]
    result = subprocess.run(command, capture_output=True, text=True, timeout=60)

    assert result.returncode == 1 and "with another node process" in result.stderr


def test_node_refuses_the_certificate_of_another_node(create_cluster) -> None:
    cluster = create_cluster(start=False, rack_count=3, nodes_per_rack=1)
    for suffix in ("crt", "key"):
        certificates = cluster.directory / "certs"
        shutil.copy(certificates / f"r1n0.{suffix}", certificates / f"r0n0.{suffix}")
    result = run_stripeline("node", "--config", cluster.config_path, "--name=r0n0", check=False)
    assert result.returncode == 1 and "r0n0.crt is the certificate of r1n0" in result.stderr


def count_nodes_with(cluster: Cluster, contents: bytes) -> int:
    def has_contents(path: Path) -> bool:
        try:
            return path.is_file() and contents in path.read_bytes()
        except FileNotFoundError:  # The files of failed appends are being deleted.
            return False

    return sum(
        any(map(has_contents, Path(node["data_directory"]).rglob("*")))
        for node in cluster.list_processes("node")
    )


def test_address_that_leads_to_another_node_receives_no_copy(create_cluster) -> None:
    cluster = create_cluster(rack_count=4, nodes_per_rack=1, pack_objects=False)
    s3 = cluster.create_s3_client()
    bucket = create_bucket(s3)
    cluster.stop("r0n0")
    ports = [cluster.get_process(name)["port"] for name in ("r0n0", "r1n0")]
    # The gateway takes r0n0 for alive until its heartbeats time out.
    with forward_port(cluster.host, *ports) as connections:
        bodies = [f"object {index:04} ".encode() * 3 for index in range(40)]
        for index, body in enumerate(bodies):
            s3.put_object(Bucket=bucket, Key=str(index), Body=body)
        wait_until(lambda: connections, "the gateway connects to the wrong node")

    for index, body in enumerate(bodies):
        assert count_nodes_with(cluster, body[:12]) == 3
        assert read_object(s3, bucket, str(index)) == body
