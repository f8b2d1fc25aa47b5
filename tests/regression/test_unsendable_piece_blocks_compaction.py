"""A stripe is compacted although the holder of its last live block cannot send it."""

from collections.abc import Callable
from pathlib import Path

from support.archival import BUCKET, run_job, upload_blocks
from support.disks import NO_SCRUB_SETTINGS
from support.monitoring import list_names
from support.namespace_cluster import NamespaceCluster
from support.polling import poll_until
from support.objects import verify_objects
from support.s3 import delete_objects
from support.storage import list_blocks, list_stripes, run_fsck, wait_until_settled


def test_compaction_decodes_the_block(
    start_namespace_cluster: Callable[..., NamespaceCluster],
) -> None:
    cluster = start_namespace_cluster(
        rack_count=5, nodes_per_rack=3, pack_objects=False, settings=NO_SCRUB_SETTINGS
    )
    objects = upload_blocks(cluster, [200_000] * 10)
    run_job(cluster)
    wait_until_settled(cluster)
    (kept_copy,) = list_blocks(cluster)[0]["copies"]
    isolated_node = kept_copy["node"]
    cluster.partition_network([isolated_node], set(list_names(cluster, "node")) - {isolated_node})
    kept_bytes = Path(kept_copy["file"]).read_bytes()
    kept_objects = {key: body for key, body in objects.items() if body[:1000] in kept_bytes}
    assert len(kept_objects) == 1
    s3 = cluster.create_s3_client()
    delete_objects(s3, BUCKET, objects.keys() - kept_objects.keys())
    assert poll_until(lambda: not list_stripes(cluster), 90)
    wait_until_settled(cluster)
    verify_objects(s3, BUCKET, kept_objects)
    assert run_fsck(cluster)["problem_counts"] == {}
