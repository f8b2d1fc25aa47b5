"""A share that gives the uplinks a cap of 300 bytes a second is refused, or holds."""

from collections.abc import Callable

from support.cluster import Cluster
from support.namespace_cluster import NamespaceCluster
from support.share_change import verify_lower_share


def test_tiny_share_is_refused_or_holds(
    start_namespace_cluster: Callable[..., NamespaceCluster]
) -> None:
    verify_lower_share(start_namespace_cluster, 0.0003)


def test_tiny_share_in_a_file_is_refused(create_cluster: Callable[..., Cluster]) -> None:
    cluster = create_cluster(start=False, settings="[archive]\nlink_share = 0.3")
    text = cluster.config_path.read_text()
    cluster.config_path.write_text(text.replace("link_share = 0.3", "link_share = 1e-6"))
    init = ("init", "--topology", cluster.config_path, "--dir", cluster.directory / "other")
    for command in (init, ("archiver", "--name", "archiver0")):
        result = cluster.run(*command, check=False)
        assert result.returncode != 0
        assert "min_share=" in result.stderr
