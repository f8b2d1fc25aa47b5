"""A stripe is salvaged if one of its ten intact pieces cannot be sent to other nodes."""

from collections.abc import Callable

from support.archival import run_job, upload_blocks
from support.disks import NO_SCRUB_SETTINGS
from support.monitoring import list_names
from support.namespace_cluster import NamespaceCluster
from support.polling import poll_until
from support.storage import flip_byte, get_space, list_stripes, run_fsck, wait_until_settled


def test_salvage_replaces_a_failing_decode(
    start_namespace_cluster: Callable[..., NamespaceCluster],
) -> None:
    cluster = start_namespace_cluster(
        rack_count=5, nodes_per_rack=3, pack_objects=False, settings=NO_SCRUB_SETTINGS
    )
    upload_blocks(cluster, [200_000] * 10)
    run_job(cluster)
    wait_until_settled(cluster)
    pieces = list_stripes(cluster)[0]["pieces"]
    isolated_node = pieces[13]["node"]
    cluster.partition_network([isolated_node], set(list_names(cluster, "node")) - {isolated_node})
    for index, piece in enumerate(pieces[:4]):
        flip_byte(piece["file"], 10_000 * (index + 1))
    run_fsck(cluster)
    assert poll_until(lambda: get_space(cluster)["damaged_copy_count"] == 0, 90)
