"""A voter whose MANIFEST lost its last byte passes no gap on, and causes no file to be deleted.

If that voter runs, it becomes the writer. A second voter restarts empty, a client aborts the
multipart uploads that are listed as incomplete, and the damaged voter stops.
"""

import os
import re
import shutil
import signal
from collections.abc import Callable
from pathlib import Path

from support.archival import BUCKET, upload_blocks
from support.cluster import Cluster, wait_until
from support.metalog_cluster import VOTERS
from support.monitoring import find_metric, wait_for_writer, wait_until_healthy
from support.polling import poll_until
from support.processes import restart_processes, try_start
from support.raw_s3 import RawS3Client
from support.readability import list_unreadable_keys
from support.s3 import MIB
from support.storage import list_blocks
from support.voter_database import truncate_manifest, write_until_flush

DAMAGED_VOTER, EMPTIED_VOTER = VOTERS[0], VOTERS[-1]
OBJECT_COUNT = 50


def transfer_writer_role(cluster: Cluster, voter: str) -> None:
    """Pauses each writer, but not its etcd, until `voter` is elected."""

    def depose_other_writer() -> bool:
        wait_until_healthy(cluster, *VOTERS)
        if (writer := wait_for_writer(cluster)) == voter:
            return True
        pid = cluster.get_process(writer)["pid"]
        os.kill(pid, signal.SIGSTOP)
        wait_for_writer(cluster, [name for name in VOTERS if name != writer])
        os.kill(pid, signal.SIGCONT)
        poll_until(lambda: not find_metric(cluster, writer, "metadata_is_writer"), 10)
        return False

    wait_until(depose_other_writer, f"{voter} is elected")


def test_objects_and_files_survive(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(settings='[meta]\nlog_retention = "1MiB"')
    s3, client = cluster.create_s3_client(), RawS3Client(cluster)
    objects = {f"multipart-{index}": os.urandom(2 * MIB) for index in range(3)}
    completions = []
    for key, body in objects.items():
        upload = {"Bucket": BUCKET, "Key": key}
        upload["UploadId"] = s3.create_multipart_upload(**upload)["UploadId"]
        part = {"PartNumber": 1, "ETag": s3.upload_part(**upload, PartNumber=1, Body=body)["ETag"]}
        completions.append({**upload, "MultipartUpload": {"Parts": [part]}})
    write_until_flush(cluster, DAMAGED_VOTER)
    for completion in completions:
        s3.complete_multipart_upload(**completion)
    objects |= upload_blocks(cluster, [3] * OBJECT_COUNT)
    write_until_flush(cluster, DAMAGED_VOTER)
    files = [Path(copy["file"]) for block in list_blocks(cluster) for copy in block["copies"]]

    cluster.stop(DAMAGED_VOTER)
    truncate_manifest(cluster, DAMAGED_VOTER)
    if has_started := try_start(cluster, DAMAGED_VOTER):
        transfer_writer_role(cluster, DAMAGED_VOTER)
    cluster.stop(EMPTIED_VOTER)
    shutil.rmtree(cluster.directory / EMPTIED_VOTER)
    cluster.start(EMPTIED_VOTER)
    if has_started:
        transfer_writer_role(cluster, DAMAGED_VOTER)
    restart_processes(cluster, "gateway0")  # It would avoid the voters that were down.
    for _ in range(15):
        listing = client.send_request("GET", f"/{BUCKET}/?uploads").body.decode()
        for key, upload_id in re.findall("<Key>(.*?)</Key>.*?<UploadId>(.*?)<", listing):
            client.send_request("DELETE", f"/{BUCKET}/{key}?uploadId={upload_id}")
    assert not poll_until(lambda: not all(map(Path.exists, files)), 5), "piece files were deleted"

    cluster.stop(DAMAGED_VOTER)
    wait_for_writer(cluster)
    for key in 8 * list(objects):
        assert client.send_request("HEAD", f"/{BUCKET}/{key}").status_code != 404
    assert list_unreadable_keys(cluster, objects) == []
    assert all(map(Path.exists, files))
