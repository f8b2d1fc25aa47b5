"""After a restore, a completion refuses a part whose blocks were deleted, and keeps the others."""

import random
from collections.abc import Callable

import pytest
from botocore.exceptions import ClientError

from support.archival import BUCKET
from support.backups import create_backup, restore_backup, wait_for_fsck_report, wait_until_unfrozen
from support.cluster import Cluster, wait_until
from support.multipart import prepare_completion
from support.objects import verify_objects
from support.raw_s3 import RawS3Client
from support.s3 import MIB
from support.storage import list_piece_files


def test_deleted_part_must_be_uploaded_again(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(rack_count=3, nodes_per_rack=1, pack_objects=False)
    s3 = cluster.create_s3_client()
    upload = {"Bucket": BUCKET, "Key": "video"}
    upload["UploadId"] = s3.create_multipart_upload(**upload)["UploadId"]
    bodies = {1: random.randbytes(5 * MIB), 2: random.randbytes(1000)}

    def upload_part(number: int) -> dict[str, object]:
        etag = s3.upload_part(**upload, PartNumber=number, Body=bodies[number])["ETag"]
        return {"PartNumber": number, "ETag": etag}

    parts = {"Parts": [upload_part(1), upload_part(2)]}
    files = set(list_piece_files(cluster))
    backup = create_backup(cluster)
    upload_part(2)
    wait_until(lambda: len(files - set(list_piece_files(cluster))) == 3, "the old part is deleted")
    restore_backup(cluster, backup)
    wait_for_fsck_report(cluster, "--force-unfreeze")

    with pytest.raises(ClientError, match="InvalidPart.*part_number=2"):
        s3.complete_multipart_upload(**upload, MultipartUpload=parts)

    upload_part(2)
    s3.complete_multipart_upload(**upload, MultipartUpload=parts)
    verify_objects(s3, BUCKET, {"video": bodies[1] + bodies[2]})


def test_unavailable_part_can_be_completed_later(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(rack_count=3, nodes_per_rack=1)
    client = RawS3Client(cluster)
    completion = prepare_completion(client, f"/{BUCKET}/video", b"frames")
    restore_backup(cluster, create_backup(cluster))
    wait_until_unfrozen(cluster)
    cluster.stop("r0n0", "r1n0", "r2n0")
    assert client.send_request(*completion).status_code == 503
    cluster.start()
    assert client.send_request(*completion).status_code == 200
