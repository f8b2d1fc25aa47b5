"""A node is refused beside another one that runs in another network namespace of its machine."""

from collections.abc import Callable

import pytest

from support.namespace_cluster import NamespaceCluster


@pytest.mark.xfail(strict=True, reason="the machine lock is visible in one network namespace only")
def test_second_node_is_refused(start_namespace_cluster: Callable[..., NamespaceCluster]) -> None:
    cluster = start_namespace_cluster(settings="[cluster]\ntest_stand_in = true")
    cluster.stop("r0n0", "r1n0")
    config = cluster.config_path.read_text()
    cluster.config_path.write_text(config.replace("test_stand_in = true", ""))
    cluster.start("r0n0")

    with cluster.enter_machine("r1n0"):
        result = cluster.run(
            "cluster", "up", "--dir", cluster.directory, "--only=r1n0", check=False
        )

    assert "shares the machine" in result.stderr
