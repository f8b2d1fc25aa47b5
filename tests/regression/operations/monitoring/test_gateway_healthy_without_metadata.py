"""/health of a gateway fails while it can serve no request because every voter is down."""

from collections.abc import Callable

from support.cluster import Cluster
from support.metalog_cluster import VOTERS
from support.monitoring import fetch_monitoring_page
from support.polling import poll_until


def test_gateway_is_unhealthy_without_voters(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster()
    cluster.stop(*VOTERS)
    assert poll_until(
        lambda: fetch_monitoring_page(cluster, "gateway0", "/health").status_code == 503, 25
    )
