"""What each role's certificate permits."""

import re
import shutil
import socket
import ssl
import subprocess
from pathlib import Path

import pytest

from support.cluster import DEFAULT_TIMEOUT_S, Cluster, run_stripeline, wait_until
from support.fake_clock import FakeClock
from support.monitoring import fetch_monitoring_page

SMALL_TOPOLOGY = {"rack_count": 3, "nodes_per_rack": 1}
ETCD_PORT_OFFSETS = (1, 2)
DATES_PATTERN = r"not_before=\S+Z not_after=\S+Z now=\S+Z"
HTTPS_SETTINGS = '[gateway]\ntls_certificate = "s3.crt"\ntls_private_key = "certs/gateway0.key"'
DAY_S = 86400


def exchange_with_etcd(cluster: Cluster, identity: str, port_offset: int) -> bytes:
    """Returns the first byte that meta0's etcd answers to a client with `identity`'s key."""
    certificates = cluster.directory / "certs"
    context = ssl.create_default_context(cafile=certificates / "ca.crt")
    context.load_cert_chain(certificates / f"{identity}.crt", certificates / f"{identity}.key")
    address = (cluster.host, cluster.get_process("meta0")["port"] + port_offset)
    with socket.create_connection(address, timeout=DEFAULT_TIMEOUT_S) as connection:
        with context.wrap_socket(connection, server_hostname=cluster.host) as stream:
            stream.sendall(b"GET /version HTTP/1.0\r\n\r\n")
            return stream.recv(1)


def issue_certificate_without_privileges(certificates: Path, name: str, host: str) -> None:
    """Replaces a certificate with one as version 0.1.0 issued it."""
    authority = ["-CA", "ca.crt", "-CAkey", "ca.key"]
    subject = ["-subj", f"/CN={name}", "-addext", f"subjectAltName=IP:{host}"]
    files = ["-key", f"{name}.key", "-out", f"{name}.crt"]
    subprocess.run(
        ["openssl", "req", "-x509", *authority, *subject, *files], cwd=certificates, check=True
    )


def expire_certificate(certificates: Path, name: str) -> None:
    """Signs a certificate again with the CA's key and a validity period that ends now."""
    command = ["openssl", "x509", "-in", f"{name}.crt", "-key", "ca.key", "-days", "0"]
    (certificates / f"{name}.crt").write_bytes(subprocess.check_output(command, cwd=certificates))


def test_etcd_accepts_only_metas(create_cluster) -> None:
    cluster = create_cluster(**SMALL_TOPOLOGY)
    for port_offset in ETCD_PORT_OFFSETS:
        assert exchange_with_etcd(cluster, "meta1", port_offset)
        for identity in ("r0n0", "gateway0", "admin"):
            with pytest.raises((ssl.SSLError, ConnectionError)):
                exchange_with_etcd(cluster, identity, port_offset)


def test_command_refuses_the_key_of_a_node(create_cluster) -> None:
    cluster = create_cluster(start=False, **SMALL_TOPOLOGY)
    certificates = cluster.directory / "certs"
    for suffix in ("crt", "key"):
        shutil.copy(certificates / f"r0n0.{suffix}", certificates / f"admin.{suffix}")
    result = cluster.run("status", check=False)
    assert result.returncode == 1
    assert "admin.crt does not have the privileges of its role" in result.stderr


def test_cluster_up_replaces_certificates_without_privileges(create_cluster) -> None:
    cluster = create_cluster(start=False, **SMALL_TOPOLOGY)
    for name in ("meta0", "gateway0", "archiver0"):
        issue_certificate_without_privileges(cluster.directory / "certs", name, cluster.host)
    result = run_stripeline("meta", "--config", cluster.config_path, "--name=meta0", check=False)
    assert "run `stripeline init` again" in result.stderr

    cluster.start()

    cluster.create_s3_client().create_bucket(Bucket="upgraded")


def test_certificates_are_valid_on_a_host_whose_clock_was_reset(create_cluster) -> None:
    certificates = create_cluster(start=False, **SMALL_TOPOLOGY).directory / "certs"
    paths = sorted(certificates.glob("*.crt"))
    command = ["openssl", "verify", "-attime", "60", "-CAfile", certificates / "ca.crt", *paths]
    assert subprocess.check_output(command, text=True).count(": OK") == len(paths) > 1


def test_init_replaces_the_certificates_of_an_earlier_ca(create_cluster) -> None:
    cluster = create_cluster(start=False, **SMALL_TOPOLOGY)
    certificates = cluster.directory / "certs"
    (certificates / "ca.crt").unlink()

    run_stripeline("init", "--topology", cluster.config_path, "--dir", cluster.directory)

    paths = sorted(certificates.glob("*.crt"))
    subprocess.run(["openssl", "verify", "-CAfile", certificates / "ca.crt", *paths], check=True)
    cluster.start()
    cluster.create_s3_client().create_bucket(Bucket="reissued")


def test_init_renews_expired_certificates_and_reports_an_expired_ca(create_cluster) -> None:
    cluster = create_cluster(start=False, **SMALL_TOPOLOGY)
    certificates = cluster.directory / "certs"
    init = ("init", "--topology", cluster.config_path, "--dir", cluster.directory)
    valid_certificate = (certificates / "r1n0.crt").read_text()
    expire_certificate(certificates, "r0n0")

    run_stripeline(*init)

    verify = ["openssl", "verify", "-CAfile", "ca.crt", "r0n0.crt"]
    subprocess.run(verify, cwd=certificates, check=True)
    assert (certificates / "r1n0.crt").read_text() == valid_certificate

    expire_certificate(certificates, "ca")
    result = run_stripeline(*init, check=False)
    assert result.returncode == 1 and "the cluster CA has expired" in result.stderr


def test_gateway_serves_https_with_its_cluster_certificate(create_cluster, monkeypatch) -> None:
    cluster = create_cluster(settings="[gateway]\nplain_http = false", **SMALL_TOPOLOGY)
    summary = cluster.get_summary()
    assert summary["endpoint"].startswith("https://")
    assert f"AWS_CA_BUNDLE='{summary['ca_bundle']}'" in (cluster.directory / "env").read_text()
    monkeypatch.setenv("AWS_CA_BUNDLE", summary["ca_bundle"])
    cluster.create_s3_client().create_bucket(Bucket="encrypted")


def has_validity_error(text: str, file_name: str, cause: str) -> bool:
    return (
        re.search(f"{file_name} {cause} by this machine's clock: .*{DATES_PATTERN}", text)
        is not None
    )


def test_roles_and_commands_name_an_expired_cluster_certificate(create_cluster) -> None:
    cluster = create_cluster(start=False, **SMALL_TOPOLOGY)
    certificates = cluster.directory / "certs"
    commands = {"admin": ["status"]} | {
        name: [cluster.get_process(name)["role"], "--name", name]
        for name in ("meta0", "r0n0", "gateway0", "archiver0")
    }
    for name, command in commands.items():
        expire_certificate(certificates, name)
        result = cluster.run(*command, check=False)
        assert result.returncode == 1
        assert has_validity_error(result.stderr, f"{name}.crt", "has expired"), result.stderr

    expire_certificate(certificates, "ca")
    for command in commands.values():
        assert has_validity_error(
            cluster.run(*command, check=False).stderr, "ca.crt", "has expired"
        )


def test_gateway_reports_an_invalid_https_certificate(create_cluster, tmp_path: Path) -> None:
    cluster = create_cluster(start=False, settings=HTTPS_SETTINGS, **SMALL_TOPOLOGY)

    def create_certificate(day_count: int) -> bytes:
        command = ["openssl", "x509", "-in", "gateway0.crt", "-key", "gateway0.key", "-days"]
        return subprocess.check_output([*command, str(day_count)], cwd=cluster.directory / "certs")

    def get_health() -> str:
        response = fetch_monitoring_page(cluster, "gateway0", "/health")
        assert response.status_code == 200
        return response.body.decode()

    # The second file has a valid certificate and an expired intermediate one.
    for chain in (create_certificate(0), create_certificate(10) + create_certificate(0)):
        (cluster.directory / "s3.crt").write_bytes(chain)
        cluster.stop("gateway0")
        result = cluster.run("cluster", "up", "--dir", cluster.directory)
        for text in (result.stderr, get_health()):
            assert has_validity_error(text, "s3.crt", "has expired"), text
    wait_until(
        lambda: has_validity_error(cluster.read_log("gateway0"), "s3.crt", "has expired"), "the log"
    )

    (cluster.directory / "s3.crt").write_bytes(create_certificate(10))
    clock = FakeClock(cluster, tmp_path / "clock")
    clock.restart("gateway0")
    for offset_days, cause in [(20, "has expired"), (-20, "is not yet valid")]:
        clock.set_offset(offset_days * DAY_S)
        wait_until(lambda: has_validity_error(get_health(), "s3.crt", cause), f"cause={cause}")
    clock.set_offset(0)
    wait_until(lambda: get_health() == "ok\n", "a health page without problems")
