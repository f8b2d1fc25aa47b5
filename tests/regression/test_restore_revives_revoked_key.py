"""A key that was revoked after the backup stays revoked after a restore."""

from collections.abc import Callable

import pytest

from support.archival import BUCKET
from support.backups import create_backup, restore_backup, wait_for_fsck_report
from support.cluster import Cluster, wait_until
from support.polling import poll_until
from support.raw_s3 import RawS3Client


@pytest.mark.xfail(strict=True, reason="a restore makes a revoked key valid again")
def test_revoked_key_stays_revoked(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster()
    key = cluster.run_json("key", "create")
    client = RawS3Client(cluster, key)
    target = f"/{BUCKET}/photo"
    client.send_checked("PUT", target, b"pixels")
    backup = create_backup(cluster)
    cluster.run("key", "revoke", key["access_key"])
    wait_until(lambda: client.send_request("GET", target).status_code == 403, "the revocation")

    restore_backup(cluster, backup)
    wait_for_fsck_report(cluster)
    # The gateway answers from its cached keys for a few seconds.
    poll_until(lambda: client.send_request("GET", target).status_code == 200, 8)
    assert client.send_request("GET", target).status_code == 403
