"""Objects whose parities version 0.1.0 wrote survive a restore with two lost nodes.

The nodes are lost after the upgrade and before the first `fsck`.
"""

from collections.abc import Callable

from integration.test_stored_formats import EXPECTED, extract_fixture, start_fixture
from support.backups import restore_backup, wait_for_fsck_report
from support.cluster import Cluster, wait_until
from support.metalog_cluster import VOTERS
from support.monitoring import get_status_line, list_names, wait_until_healthy
from support.objects import verify_objects
from support.storage import list_stripes, run_fsck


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


def test_status_shows_upgrade_until_every_node_has_manifests(
    create_cluster: Callable[..., Cluster],
) -> None:
    cluster = extract_fixture(create_cluster, "format-1")
    late_node = "r0n0"
    cluster.start(*set(list_names(cluster)) - {late_node})
    wait_until(
        lambda: "still run the previous version" in get_status_line(cluster, "Upgrade"), "status"
    )

    cluster.start(late_node)
    wait_until(lambda: "Upgrade" not in cluster.run("status").stdout, "the end of the upgrade")
    assert "missing_manifest" not in run_fsck(cluster, "--read-only")["problem_counts"]


def test_unfreeze_keeps_parities_without_manifests(create_cluster: Callable[..., Cluster]) -> None:
    cluster = extract_fixture(create_cluster, "format-1-backup")
    # No archiver runs before the restore, so none stores a manifest.
    cluster.start(*VOTERS, *list_names(cluster, "node"))
    stripe = max(list_stripes(cluster), key=lambda stripe: stripe["pieces"][-1]["length"])
    lost_node = stripe["pieces"][0]["node"]
    cluster.stop(*VOTERS, lost_node)

    restore_backup(cluster, cluster.directory / "backup")
    wait_until_healthy(cluster, *set(list_names(cluster, "node")) - {lost_node})
    cluster.run("drain", "--no-wait", lost_node)
    wait_for_fsck_report(cluster)
    report = wait_for_fsck_report(cluster, "--force-unfreeze")
    assert report["deletes_frozen"]
    assert "may be their parities" in str(report["problems"])
