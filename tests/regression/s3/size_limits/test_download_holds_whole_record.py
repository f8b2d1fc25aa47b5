"""The memory of a download does not grow with the size of its object."""

import contextlib
import os
from collections.abc import Callable
from pathlib import Path

from support.archival import BUCKET
from support.cluster import Cluster
from support.raw_s3 import RawS3Client
from support.s3 import KIB, MIB

DOWNLOAD_COUNT = 100
SETTINGS = '[cluster]\nmax_block_size = "4KiB"'


def test_download_memory_is_independent_of_block_count(
    cleanup: contextlib.ExitStack, start_cluster: Callable[..., Cluster]
) -> None:
    cluster = start_cluster(pack_objects=False, settings=SETTINGS)
    client = RawS3Client(cluster)
    client.send_checked("PUT", f"/{BUCKET}/small", bytes(64 * KIB))
    client.send_checked("PUT", f"/{BUCKET}/large", bytes(16 * MIB))
    statm = Path(f"/proc/{cluster.get_process('gateway0')['pid']}/statm")
    growth_bytes = {}
    for key in ("small", "large"):
        initial_page_count = int(statm.read_text().split()[1])
        for _ in range(DOWNLOAD_COUNT):
            connection = cleanup.enter_context(client.open_connection(4 * KIB))
            connection.sendall(client.format_request("GET", f"/{BUCKET}/{key}"))
            assert connection.recv(12) == b"HTTP/1.1 200"
        page_count = int(statm.read_text().split()[1]) - initial_page_count
        growth_bytes[key] = page_count * os.sysconf("SC_PAGE_SIZE") / DOWNLOAD_COUNT
    assert growth_bytes["large"] < growth_bytes["small"] + 200 * KIB, growth_bytes
