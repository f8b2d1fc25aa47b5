"""After an undetected rollback, the files of a completed upload outlast its expiry."""

import shutil
from collections.abc import Callable

from support.archival import BUCKET
from support.cluster import Cluster, wait_until
from support.metalog_cluster import VOTERS
from support.s3 import KIB
from support.storage import get_space, list_piece_files


def test_expired_parts_are_quarantined(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(pack_objects=False, settings='[gateway]\nupload_expiry = "10s"')
    s3 = cluster.create_s3_client()
    upload = {"Bucket": BUCKET, "Key": "video"}
    upload["UploadId"] = s3.create_multipart_upload(**upload)["UploadId"]
    etag = s3.upload_part(**upload, PartNumber=1, Body=bytes(100 * KIB))["ETag"]
    cluster.pause(*VOTERS)
    for voter in VOTERS:
        path = cluster.directory / voter
        shutil.copytree(path, f"{path}.old", ignore=shutil.ignore_patterns("etcd"))
    cluster.resume(*VOTERS)
    parts = [{"PartNumber": 1, "ETag": etag}]
    s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts})
    expected_files = set(list_piece_files(cluster))

    cluster.stop()
    for path in cluster.directory.glob("*/history"):
        path.unlink()
    for voter in VOTERS:
        shutil.rmtree(cluster.directory / voter)
        (cluster.directory / f"{voter}.old").rename(cluster.directory / voter)
    cluster.start()

    def is_upload_released() -> bool:
        space = get_space(cluster)
        return space["replicated_block_count"] == space["tombstoned_copy_count"] == 0

    wait_until(is_upload_released, "the upload expires", 60)
    assert set(list_piece_files(cluster)) == expected_files
