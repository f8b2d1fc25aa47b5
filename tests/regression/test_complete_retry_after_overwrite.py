"""A retry of CompleteMultipartUpload succeeds after its object was replaced."""

from collections.abc import Callable

import pytest

from support.archival import BUCKET
from support.cluster import Cluster
from support.multipart import prepare_completion
from support.raw_s3 import RawS3Client


@pytest.mark.xfail(strict=True, reason="the retry gets NoSuchUpload")
def test_retry_succeeds_after_overwrite(start_cluster: Callable[..., Cluster]) -> None:
    client = RawS3Client(start_cluster())
    path = f"/{BUCKET}/video"
    completion = prepare_completion(client, path, b"frames")
    client.send_checked(*completion)
    client.send_checked("PUT", path, b"replacement")
    retry = client.send_request(*completion)
    assert client.send_checked("GET", path).body == b"replacement"
    assert retry.status_code == 200, retry.get_element("Code")
