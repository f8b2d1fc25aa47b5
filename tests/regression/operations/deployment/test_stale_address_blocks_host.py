"""A name works if its preferred address belongs to no machine, as a stale AAAA record does."""

import pytest

from regression.operations.deployment.test_host_forms_unreachable import (  # noqa: F401
    IPV4_ADDRESS,
    IPV6_ADDRESS,
    cluster,
    start_with_host,
)
from regression.operations.deployment.test_host_resolves_to_loopback import (  # noqa: F401
    directory,
    run_with_hosts,
)
from support.cluster import Cluster

IPV4_RECORD = {"store": IPV4_ADDRESS}
UNASSIGNED_ADDRESS = "2001:db8::99"  # In the subnet of IPV6_ADDRESS.
ADDRESSES = [UNASSIGNED_ADDRESS, pytest.param(IPV6_ADDRESS, id="control")]


@pytest.mark.parametrize("ipv6_address", ADDRESSES)
def test_process_listens(cluster: Cluster, ipv6_address: str) -> None:  # noqa: F811
    start_with_host(cluster, "store", IPV4_RECORD | {"store store6": ipv6_address})


@pytest.mark.parametrize("ipv6_address", ADDRESSES)
def test_client_tries_next_address(cluster: Cluster, ipv6_address: str) -> None:  # noqa: F811
    start_with_host(cluster, "store", IPV4_RECORD)
    records = IPV4_RECORD | {"store store6": ipv6_address}
    result = run_with_hosts(cluster, records, "metadata", "status")
    assert result.returncode == 0, result.stderr
