"""`init` reissues an earlier release's certificate that has only the name with its final dot."""

import subprocess

import pytest

from regression.operations.deployment.test_host_forms_unreachable import (  # noqa: F401
    IPV4_ADDRESS,
    cluster,
    connect_to_gateway,
    start_with_host,
)
from regression.operations.deployment.test_host_resolves_to_loopback import directory  # noqa: F401
from support.cluster import Cluster

NAME = "store.example.test"


def issue_dotted_certificate(cluster: Cluster) -> None:  # noqa: F811
    names = f"subjectAltName=DNS:{NAME}.,DNS:control.stripeline.invalid"
    command = (
        "openssl req -x509 -key gateway0.key -subj /CN=gateway0 -CA ca.crt -CAkey ca.key "
        f"-addext {names} -addext basicConstraints=CA:FALSE -out gateway0.crt"
    )
    subprocess.run(command.split(), cwd=cluster.directory / "certs", check=True)


@pytest.mark.parametrize("is_upgraded", [True, pytest.param(False, id="control")])
def test_client_verifies_gateway(cluster: Cluster, is_upgraded: bool) -> None:  # noqa: F811
    if is_upgraded:
        issue_dotted_certificate(cluster)
    start_with_host(cluster, f"{NAME}.", {f"{NAME} {NAME}.": IPV4_ADDRESS})
    connect_to_gateway(cluster, IPV4_ADDRESS, NAME)
