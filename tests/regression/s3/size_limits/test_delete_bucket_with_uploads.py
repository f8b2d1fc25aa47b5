"""DeleteBucket deletes a bucket without objects, however many unfinished uploads it has."""

from collections.abc import Callable

import pytest

from support.archival import BUCKET
from support.cluster import Cluster
from support.raw_s3 import RawS3Client


@pytest.mark.parametrize("upload_count, part_count", [(1001, 0), (10, 8000)])
def test_bucket_with_uploads_is_deleted(
    start_cluster: Callable[..., Cluster], upload_count: int, part_count: int
) -> None:
    client = RawS3Client(start_cluster())
    path = f"/{BUCKET}/video"
    uploads = client.send_requests([("POST", f"{path}?uploads")] * upload_count)
    parts = [
        ("PUT", f"{path}?partNumber={index + 1}&uploadId={upload.get_element('UploadId')}", b"x")
        for upload in uploads
        for index in range(part_count)
    ]
    assert {response.status_code for response in uploads + client.send_requests(parts, 200)} == {
        200
    }
    response = client.send_request("DELETE", f"/{BUCKET}/")
    assert response.status_code == 204, response.get_element("Message")
