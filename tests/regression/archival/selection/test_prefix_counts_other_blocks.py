"""A job with `--prefix` counts no block that holds no object of that prefix."""

from collections.abc import Callable

from support.archival import BUCKET, run_job, upload_blocks
from support.cluster import Cluster
from support.objects import verify_objects
from support.polling import poll_until


def test_prefix_without_objects_selects_nothing(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(rack_count=4, nodes_per_rack=4)
    objects = upload_blocks(cluster, [20_000] * 60, prefix="hot/")
    verify_objects(cluster.create_s3_client(), BUCKET, objects)

    def count_selected_blocks() -> int:
        status = run_job(cluster, "--bucket", BUCKET, "--prefix", "logs/", "--unread-for", "7d")
        return int(status["selected_blocks"])

    # The gateway reports the reads within a few seconds.
    assert not poll_until(count_selected_blocks, 10)
