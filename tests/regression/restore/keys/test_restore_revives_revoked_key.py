"""A key that was revoked after the backup stays revoked after a restore."""

import contextlib
from collections.abc import Callable

from support.archival import BUCKET
from support.backups import create_backup, restore_backup, wait_for_fsck_report
from support.cluster import Cluster, wait_until
from support.polling import poll_until
from support.raw_s3 import RawS3Client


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


def test_revocation_survives_the_loss_of_every_process_and_metadata_machine(
    start_cluster: Callable[..., Cluster],
) -> None:
    cluster = start_cluster()
    (initial_key,) = cluster.run_json("key", "list")["keys"]
    valid_client = RawS3Client(cluster, cluster.run_json("key", "create"))
    target = f"/{BUCKET}/photo"
    valid_client.send_checked("PUT", target, b"pixels")
    backup = create_backup(cluster)
    cluster.run("key", "revoke", initial_key["access_key"])
    cluster.stop()
    (markers,) = cluster.directory.glob("**/joined")
    for marker in markers.iterdir():
        marker.unlink()

    restore_backup(cluster, backup)
    cluster.start(wait=False)
    revoked_client = RawS3Client(cluster)

    def get_final_status_code() -> int | None:
        with contextlib.suppress(ConnectionError):
            status_code = revoked_client.send_request("GET", f"/{BUCKET}/").status_code
            return None if status_code == 503 else status_code
        return None

    assert wait_until(get_final_status_code, "the gateway's first answer") == 403
    cluster.start()
    valid_client.send_checked("GET", target)
