"""A CopyObject without conditions does not get 412 while another client replaces the key."""

import os
from collections.abc import Callable

from support.archival import BUCKET
from support.background import repeat_in_background
from support.cluster import Cluster
from support.raw_s3 import RawS3Client


def test_unconditional_copy_has_no_precondition(start_cluster: Callable[..., Cluster]) -> None:
    client = RawS3Client(start_cluster())
    target = f"/{BUCKET}/photo"
    headers = {
        "x-amz-copy-source": target,
        "x-amz-metadata-directive": "REPLACE",
        "Cache-Control": "max-age=60",
    }
    client.send_checked("PUT", target, b"pixels")
    with repeat_in_background(lambda: client.send_request("PUT", target, os.urandom(100))):
        for _ in range(200):
            assert client.send_request("PUT", target, headers=headers).status_code != 412
