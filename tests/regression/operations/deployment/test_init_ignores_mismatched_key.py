"""If `init` succeeds, every key that it has kept or used matches its certificate."""

import shutil
import subprocess
from collections.abc import Callable

import pytest

from support.cluster import Cluster, run_stripeline


@pytest.mark.parametrize("key_name", ["ca", "r0n0", pytest.param(None, id="control")])
def test_pair_is_usable(create_cluster: Callable[..., Cluster], key_name: str | None) -> None:
    cluster = create_cluster(start=False, rack_count=3, nodes_per_rack=1)
    other_cluster = create_cluster(start=False, rack_count=3, nodes_per_rack=1)
    certificates = cluster.directory / "certs"
    (certificates / "r0n0.key").unlink()
    if key_name:
        shutil.copy(other_cluster.directory / "certs" / f"{key_name}.key", certificates)
    arguments = ("--topology", cluster.directory / "topology.toml", "--dir", cluster.directory)
    result = run_stripeline("init", *arguments, check=False)
    if result.returncode != 0:
        assert f"{key_name}.key" in result.stderr
        return

    def run_openssl(command: str) -> str:
        return subprocess.check_output(["openssl", *command.split()], cwd=certificates, text=True)

    run_openssl("verify -CAfile ca.crt r0n0.crt")
    assert run_openssl("x509 -noout -pubkey -in r0n0.crt") == run_openssl(
        "pkey -pubout -in r0n0.key"
    )


def test_init_refuses_ca_key_with_nothing_to_issue(create_cluster: Callable[..., Cluster]) -> None:
    cluster = create_cluster(start=False, rack_count=3, nodes_per_rack=1)
    certificates = cluster.directory / "certs"
    shutil.copy(certificates / "r0n0.key", certificates / "ca.key")
    contents = {path: path.read_bytes() for path in certificates.iterdir()}
    arguments = ("--topology", cluster.directory / "topology.toml", "--dir", cluster.directory)
    result = run_stripeline("init", *arguments, check=False)
    assert result.returncode != 0 and "ca.key is not the key of" in result.stderr
    assert contents == {path: path.read_bytes() for path in certificates.iterdir()}
