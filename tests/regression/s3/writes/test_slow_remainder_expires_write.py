"""A PUT above `min_transfer_rate` succeeds, although its packed remainder takes ten minutes."""

from collections.abc import Callable

from support.archival import FIRST_PACKED_SIZE
from support.cluster import Cluster
from support.s3 import KIB
from support.slow_upload import SLOW_UPLOAD_SETTINGS, verify_slow_upload


def test_slow_packed_remainder_is_stored(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(settings=SLOW_UPLOAD_SETTINGS)
    verify_slow_upload(cluster, tail_bytes=FIRST_PACKED_SIZE - 4 * KIB)
