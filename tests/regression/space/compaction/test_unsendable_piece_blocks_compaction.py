"""A stripe is compacted although the holder of its last live block cannot send it."""

from collections.abc import Callable
from pathlib import Path

import pytest

from support.archival import BUCKET, run_job, upload_blocks
from support.cluster import wait_until
from support.disks import NO_SCRUB_SETTINGS
from support.monitoring import list_names
from support.namespace_cluster import NamespaceCluster
from support.polling import poll_until
from support.objects import verify_objects
from support.s3 import delete_objects
from support.storage import list_stripes, run_fsck, wait_until_settled


NO_FREE_NODE = pytest.param(
    7, 2, marks=pytest.mark.xfail(strict=True, reason="a decode needs a node without a piece")
)


@pytest.mark.parametrize(("rack_count", "nodes_per_rack"), [(5, 3), NO_FREE_NODE])
def test_compaction_decodes_the_block(
    start_namespace_cluster: Callable[..., NamespaceCluster], rack_count: int, nodes_per_rack: int
) -> None:
    cluster = start_namespace_cluster(
        rack_count=rack_count,
        nodes_per_rack=nodes_per_rack,
        pack_objects=False,
        settings=NO_SCRUB_SETTINGS,
    )
    objects = upload_blocks(cluster, [200_000] * 10)
    run_job(cluster)
    wait_until_settled(cluster)
    kept_copy = list_stripes(cluster)[0]["pieces"][0]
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
    # The only node without a piece may be in the holder's rack. Repair then moves that replica.
    assert run_fsck(cluster)["problem_counts"] in ({}, {"misplaced_block": 1})
    wait_until(lambda: not run_fsck(cluster)["problem_counts"], "three replicas in three racks")
