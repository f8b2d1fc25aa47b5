"""The stalled GETs of one read-only key do not lock other keys out of a gateway."""

import contextlib
import select
import time
from collections.abc import Callable

from support.archival import BUCKET
from support.cluster import Cluster
from support.raw_s3 import RawS3Client
from support.s3 import KIB, MIB

MAX_CONNECTIONS = 256  # The default of 4,096 would need too much memory.
SETTINGS = f'[gateway]\nmax_connections = {MAX_CONNECTIONS}\ntransfer_timeout = "8s"'
PROBE_COUNT = 16  # One a second, for twice `transfer_timeout`.
MIN_SERVED_COUNT = PROBE_COUNT // 4


def test_other_key_is_served(
    start_cluster: Callable[..., Cluster], cleanup: contextlib.ExitStack
) -> None:
    cluster = start_cluster(settings=SETTINGS)
    client = RawS3Client(cluster)
    target = f"/{BUCKET}/video"
    client.send_checked("PUT", target, bytes(MIB))
    reader = RawS3Client(cluster, cluster.run_json("key", "create", "--read-only"))
    for _ in range(MAX_CONNECTIONS + 16):
        connection = cleanup.enter_context(reader.open_connection(receive_buffer_bytes=4 * KIB))
        with contextlib.suppress(OSError):
            connection.sendall(reader.format_request("GET", target))
        select.select([connection], [], [], 0.1)

    served_count = 0
    for _ in range(PROBE_COUNT):
        time.sleep(1)
        served_count += client.send_request("HEAD", target, timeout_s=3).status_code == 200
        if served_count == MIN_SERVED_COUNT:
            break
    assert served_count == MIN_SERVED_COUNT
