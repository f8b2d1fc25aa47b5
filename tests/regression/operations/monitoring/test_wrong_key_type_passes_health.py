"""A gateway whose private key does not match its certificate does not report itself healthy."""

import socket
import ssl
import subprocess
from collections.abc import Callable
from pathlib import Path

import pytest

from support.cluster import DEFAULT_TIMEOUT_S, Cluster
from support.monitoring import get_address
from support.processes import try_start

KEY_OPTIONS = {"rsa": ["rsa:2048"], "ecdsa": ["ec", "-pkeyopt", "ec_paramgen_curve:P-256"]}


def create_key_pair(directory: Path, key_type: str, host: str) -> None:
    command = ["openssl", "req", "-x509", "-nodes", "-newkey", *KEY_OPTIONS[key_type]]
    command += ["-subj", "/CN=gateway", "-addext", f"subjectAltName=IP:{host}"]
    command += ["-keyout", f"{key_type}.key", "-out", f"{key_type}.crt"]
    subprocess.run(command, cwd=directory, check=True, capture_output=True)


@pytest.mark.parametrize("key_type", ["rsa", pytest.param("ecdsa", id="control")])
def test_healthy_gateway_completes_handshake(
    create_cluster: Callable[..., Cluster], key_type: str
) -> None:
    """The renewed certificate is ECDSA. `key_type` is that of the configured private key."""
    cluster = create_cluster(rack_count=3, nodes_per_rack=1)
    for name in KEY_OPTIONS:
        create_key_pair(cluster.directory, name, cluster.host)
    cluster.stop("gateway0")
    settings = f'[gateway]\ntls_certificate = "ecdsa.crt"\ntls_private_key = "{key_type}.key"'
    cluster.initialize(rack_count=3, nodes_per_rack=1, settings=settings)
    if not try_start(cluster, "gateway0"):
        assert key_type != "ecdsa" and "does not match" in cluster.read_log("gateway0")
        return
    context = ssl.create_default_context(cafile=cluster.directory / "ecdsa.crt")
    with socket.create_connection(get_address(cluster, "gateway0"), DEFAULT_TIMEOUT_S) as client:
        context.wrap_socket(client, server_hostname=cluster.host).close()


@pytest.mark.parametrize("suffix", ["key", pytest.param("crt", id="control")])
def test_init_replaces_incomplete_pair(create_cluster: Callable[..., Cluster], suffix: str) -> None:
    cluster = create_cluster(start=False, rack_count=3, nodes_per_rack=1)
    path = cluster.directory / "certs" / f"r0n0.{suffix}"
    path.unlink()
    cluster.initialize(rack_count=3, nodes_per_rack=1)
    assert path.exists()
