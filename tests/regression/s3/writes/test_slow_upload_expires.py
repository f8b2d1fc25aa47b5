"""A PUT above `min_transfer_rate` succeeds, although one buffer takes over ten minutes to fill."""

from collections.abc import Callable

from support.cluster import Cluster
from support.s3 import KIB
from support.slow_upload import SLOW_UPLOAD_SETTINGS, verify_slow_upload


def test_slow_block_is_stored(start_cluster: Callable[..., Cluster]) -> None:
    verify_slow_upload(start_cluster(settings=SLOW_UPLOAD_SETTINGS), tail_bytes=850 * KIB)
