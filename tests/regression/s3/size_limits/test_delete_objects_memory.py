"""A DeleteObjects whose client does not read holds about 2 MiB of the gateway's memory."""

import contextlib
from collections.abc import Callable

from support.archival import BUCKET
from support.cluster import Cluster
from support.polling import poll_until
from support.processes import get_memory_mib
from support.raw_s3 import RawS3Client
from support.s3 import KIB

CONNECTION_COUNT = 100
# `buffer_memory`, and twice the documented 2 MiB for each transfer.
MAX_GROWTH_MIB = 64 + 4 * CONNECTION_COUNT
BODY = b"<Delete><Object><Key>" + b"\t" * 2_097_000 + b"</Key></Object></Delete>"


def test_gateway_memory_is_bounded(
    start_cluster: Callable[..., Cluster], cleanup: contextlib.ExitStack
) -> None:
    cluster = start_cluster(settings='[gateway]\nthreads = 2\nbuffer_memory = "64MiB"')
    client = RawS3Client(cluster)
    initial_mib = get_memory_mib(cluster, "gateway0", "VmRSS")

    def get_growth_mib() -> int:
        return get_memory_mib(cluster, "gateway0", "VmRSS") - initial_mib

    for _ in range(CONNECTION_COUNT):
        connection = cleanup.enter_context(client.open_connection(receive_buffer_bytes=4 * KIB))
        with contextlib.suppress(ConnectionError):
            connection.sendall(client.format_request("POST", f"/{BUCKET}/?delete", BODY))
            connection.recv(1)
    poll_until(lambda: get_growth_mib() <= MAX_GROWTH_MIB, 3)
    assert get_growth_mib() <= MAX_GROWTH_MIB
