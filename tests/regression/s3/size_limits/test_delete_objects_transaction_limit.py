"""DeleteObjects deletes 1,000 keys, whatever the number of their blocks."""

from collections.abc import Callable

from support.archival import BUCKET
from support.cluster import DEFAULT_TIMEOUT_S, Cluster
from support.disks import NO_SCRUB_SETTINGS
from support.object_records import commit_objects
from support.s3 import delete_objects

KEYS = [f"{index:04d}".ljust(1024, "v") for index in range(1000)]


def test_objects_with_many_blocks_are_deleted(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(settings=NO_SCRUB_SETTINGS)
    commit_objects(cluster, KEYS, blocks_per_object=180)
    s3 = cluster.create_s3_client(read_timeout=DEFAULT_TIMEOUT_S)
    delete_objects(s3, BUCKET, KEYS)
    assert s3.list_objects_v2(Bucket=BUCKET)["KeyCount"] == 0
