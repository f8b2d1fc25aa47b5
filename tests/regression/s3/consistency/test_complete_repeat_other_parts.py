"""CompleteMultipartUpload answers 200 only if the object consists of the listed parts."""

import contextlib
import os
from collections.abc import Callable

import botocore.exceptions

from support.archival import BUCKET
from support.cluster import Cluster
from support.objects import verify_objects
from support.s3 import MIB


def test_second_completion_is_refused_or_applied(start_cluster: Callable[..., Cluster]) -> None:
    s3 = start_cluster().create_s3_client()
    bodies = [os.urandom(5 * MIB), os.urandom(MIB)]
    upload = {"Bucket": BUCKET, "Key": "video"}
    upload["UploadId"] = s3.create_multipart_upload(**upload)["UploadId"]
    parts = []
    for number, body in enumerate(bodies, 1):
        etag = s3.upload_part(**upload, PartNumber=number, Body=body)["ETag"]
        parts.append({"PartNumber": number, "ETag": etag})
    s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts[:1]})
    expected = bodies[0]
    with contextlib.suppress(botocore.exceptions.ClientError):
        s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts})
        expected = b"".join(bodies)
    verify_objects(s3, BUCKET, {"video": expected})
