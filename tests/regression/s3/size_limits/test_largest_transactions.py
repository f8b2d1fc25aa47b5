"""The largest PUT, with the longest key, fits in a metadata transaction."""

from collections.abc import Callable

from support.archival import BUCKET
from support.cluster import Cluster, wait_until
from support.object_records import commit_objects
from support.storage import get_space

KEY = "k" * 1024
MAX_BLOCKS_PER_WRITE = 4096


def test_largest_put_is_committed_and_replaced(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster()
    commit_objects(cluster, [KEY] * 4, MAX_BLOCKS_PER_WRITE)
    cluster.create_s3_client().delete_object(Bucket=BUCKET, Key=KEY)
    wait_until(lambda: get_space(cluster)["replicated_block_count"] == 0, "the blocks' release")
