"""A share that gives the uplinks a cap of 300 bytes a second is refused, or holds."""

from collections.abc import Callable

from support.namespace_cluster import NamespaceCluster
from support.share_change import verify_lower_share


def test_tiny_share_is_refused_or_holds(
    start_namespace_cluster: Callable[..., NamespaceCluster]
) -> None:
    verify_lower_share(start_namespace_cluster, 0.0003)
