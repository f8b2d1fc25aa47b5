"""The files of an upload outlast its expiry or abort if old metadata may lack its completion."""

import shutil
from collections.abc import Callable

import pytest

from support.archival import BUCKET, run_job
from support.backups import create_backup, restore_backup, wait_until_unfrozen
from support.cluster import Cluster, wait_until
from support.metalog_cluster import VOTERS
from support.s3 import KIB
from support.storage import get_space, list_piece_files, list_stripes, wait_until_settled

PART_COUNT = 10


def upload_parts(cluster: Cluster) -> tuple[dict[str, str], dict[str, object]]:
    """Returns the arguments that name the upload, and its list of parts."""
    s3 = cluster.create_s3_client()
    upload = {"Bucket": BUCKET, "Key": "video"}
    upload["UploadId"] = s3.create_multipart_upload(**upload)["UploadId"]
    # Only the first part is listed, since any but the last would need 5 MiB.
    etags = [
        s3.upload_part(**upload, PartNumber=number, Body=bytes(100 * KIB))["ETag"]
        for number in range(1, PART_COUNT + 1)
    ]
    return upload, {"Parts": [{"PartNumber": 1, "ETag": etags[0]}]}


def wait_until_released(cluster: Cluster) -> None:
    def is_released() -> bool:
        space = get_space(cluster)
        counters = ("replicated_block_count", "stripe_count", "tombstoned_copy_count")
        return not any(space[counter] for counter in counters)

    wait_until(is_released, "the release of the parts")


@pytest.mark.parametrize("is_archived", [False, True], ids=["replicated", "archived"])
def test_expired_parts_are_quarantined(
    start_cluster: Callable[..., Cluster], is_archived: bool
) -> None:
    shape = {"rack_count": 7 if is_archived else 3, "nodes_per_rack": 2, "pack_objects": False}
    cluster = start_cluster(**shape)
    upload, parts = upload_parts(cluster)
    if is_archived:
        run_job(cluster)
        wait_until_settled(cluster)
        assert len(list_stripes(cluster)) == 1
    cluster.pause(*VOTERS)
    for voter in VOTERS:
        path = cluster.directory / voter
        shutil.copytree(path, f"{path}.old", ignore=shutil.ignore_patterns("etcd"))
    cluster.resume(*VOTERS)
    cluster.stop("archiver0", "archiver1")  # They would delete the unlisted parts.
    cluster.create_s3_client().complete_multipart_upload(**upload, MultipartUpload=parts)
    expected_files = set(list_piece_files(cluster))

    cluster.stop()
    for path in cluster.directory.glob("*/history"):
        path.unlink()
    for voter in VOTERS:
        shutil.rmtree(cluster.directory / voter)
        (cluster.directory / f"{voter}.old").rename(cluster.directory / voter)
    cluster.initialize(**shape, settings='[gateway]\nupload_expiry = "2s"')
    cluster.start()

    wait_until_released(cluster)
    assert set(list_piece_files(cluster)) == expected_files


def test_parts_aborted_after_a_restore_are_quarantined(
    start_cluster: Callable[..., Cluster],
) -> None:
    """A gateway of 0.2.0 expires an upload with the same request as this abort."""
    cluster = start_cluster(pack_objects=False)
    upload, _ = upload_parts(cluster)
    expected_files = set(list_piece_files(cluster))
    restore_backup(cluster, create_backup(cluster))
    wait_until_unfrozen(cluster)
    cluster.create_s3_client().abort_multipart_upload(**upload)
    wait_until_released(cluster)
    assert set(list_piece_files(cluster)) == expected_files
