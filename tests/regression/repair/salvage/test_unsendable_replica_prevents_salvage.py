"""A block is salvaged if its only intact replica cannot be sent to other nodes."""

from collections.abc import Callable

import pytest

from support.archival import upload_blocks
from support.disks import NO_SCRUB_SETTINGS
from support.monitoring import list_names
from support.namespace_cluster import NamespaceCluster
from support.polling import poll_until
from support.storage import flip_byte, get_space, list_blocks, run_fsck


@pytest.mark.parametrize("rack_count", [3, 5])
def test_salvage_replaces_a_failing_copy(
    start_namespace_cluster: Callable[..., NamespaceCluster], rack_count: int
) -> None:
    cluster = start_namespace_cluster(
        rack_count=rack_count, nodes_per_rack=1, pack_objects=False, settings=NO_SCRUB_SETTINGS
    )
    upload_blocks(cluster, [200_000])
    intact_copy, *damaged_copies = list_blocks(cluster)[0]["copies"]
    isolated_node = intact_copy["node"]
    cluster.partition_network([isolated_node], set(list_names(cluster, "node")) - {isolated_node})
    for index, copy in enumerate(damaged_copies):
        flip_byte(copy["file"], 10_000 * (index + 1))
    assert "corrupt_copy" in run_fsck(cluster)["problem_counts"]
    assert poll_until(lambda: get_space(cluster)["damaged_copy_count"] == 0, 90)
    assert len(list_blocks(cluster)[0]["copies"]) == 3
    assert run_fsck(cluster)["problem_counts"] == {}
