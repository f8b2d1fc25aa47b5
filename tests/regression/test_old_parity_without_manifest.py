"""Objects whose parities version 0.1.0 wrote survive a restore with two lost nodes.

The nodes are lost after the upgrade and before the first `fsck`.
"""

from collections.abc import Callable

import pytest

from integration.test_stored_formats import EXPECTED, start_fixture
from support.backups import restore_backup, wait_for_fsck_report
from support.cluster import Cluster
from support.metalog_cluster import VOTERS
from support.monitoring import list_names, wait_until_healthy
from support.objects import verify_objects
from support.storage import list_stripes


@pytest.mark.xfail(
    strict=True, reason="fsck cannot decode from parities of 0.1.0, which have no manifest"
)
def test_objects_survive_restore_before_first_fsck(create_cluster: Callable[..., Cluster]) -> None:
    cluster = start_fixture(create_cluster, "format-1-backup", 'repair_delay = "2s"')
    # These hold the only files of two blocks that the backup has as replicated.
    stripe = max(list_stripes(cluster), key=lambda stripe: stripe["pieces"][-1]["length"])
    lost_nodes = [piece["node"] for piece in stripe["pieces"][:2]]
    cluster.stop(*VOTERS, *lost_nodes)

    restore_backup(cluster, cluster.directory / "backup")
    wait_until_healthy(cluster, *set(list_names(cluster)) - set(lost_nodes))
    wait_for_fsck_report(cluster)
    for node in lost_nodes:
        cluster.run("drain", "--no-wait", node)
    wait_for_fsck_report(cluster, "--force-unfreeze")
    verify_objects(cluster.create_s3_client(), "fixture", EXPECTED)
