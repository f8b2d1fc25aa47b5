"""A part that predates a recovery is quarantined also if a new upload of its number releases it."""

import os
from collections.abc import Callable

import pytest

from regression.restore.quarantine.test_rollback_expires_completed_upload import wait_until_released
from support.archival import BUCKET
from support.backups import create_backup, restore_backup, wait_until_unfrozen
from support.cluster import Cluster
from support.s3 import KIB
from support.storage import list_piece_files


@pytest.mark.parametrize("has_trigger", [True, False], ids=["trigger", "control"])
def test_newer_backup_reads_completed_upload(
    start_cluster: Callable[..., Cluster], has_trigger: bool
) -> None:
    cluster = start_cluster(pack_objects=False)
    s3 = cluster.create_s3_client()
    body = os.urandom(100 * KIB)
    upload = {"Bucket": BUCKET, "Key": "video"}
    upload["UploadId"] = s3.create_multipart_upload(**upload)["UploadId"]
    etag = s3.upload_part(**upload, PartNumber=1, Body=body)["ETag"]
    older_backup = create_backup(cluster, "older")
    parts = [{"PartNumber": 1, "ETag": etag}]
    s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts})
    newer_backup = create_backup(cluster, "newer")
    expected_files = set(list_piece_files(cluster))

    restore_backup(cluster, older_backup)
    wait_until_unfrozen(cluster)
    if has_trigger:  # The client resumes the upload with the same bytes.
        s3.upload_part(**upload, PartNumber=1, Body=body)
    s3.abort_multipart_upload(**upload)
    wait_until_released(cluster)
    missing_files = expected_files - set(list_piece_files(cluster))

    restore_backup(cluster, newer_backup)
    cluster.stop()
    cluster.start()
    assert s3.get_object(Bucket=BUCKET, Key="video")["Body"].read() == body
    assert not missing_files
