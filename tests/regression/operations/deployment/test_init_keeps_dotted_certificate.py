"""`init` reissues an earlier release's certificate that has only the name with its final dot."""

from pathlib import Path

import pytest

from regression.operations.deployment.test_host_forms_unreachable import (  # noqa: F401
    IPV4_ADDRESS,
    cluster,
    connect_to_gateway,
    start_with_host,
)
from regression.operations.deployment.test_host_resolves_to_loopback import directory  # noqa: F401
from support.cluster import Cluster
from support.old_release import run_old_binary

NAME = "store.example.test"


@pytest.mark.parametrize("is_upgraded", [True, pytest.param(False, id="control")])
def test_client_verifies_gateway(
    cluster: Cluster, old_binary: Path, is_upgraded: bool  # noqa: F811
) -> None:
    if is_upgraded:
        path = cluster.directory / "topology.toml"
        text = path.read_text().replace(cluster.host, f"{NAME}.")
        old_path = cluster.directory / "old.toml"
        old_path.write_text(text.replace("test_stand_in = true", ""))
        run_old_binary(old_binary, cluster, "init", "--topology", old_path, "--dir", path.parent)
    start_with_host(cluster, f"{NAME}.", {f"{NAME} {NAME}.": IPV4_ADDRESS})
    connect_to_gateway(cluster, IPV4_ADDRESS, NAME)
