"""A copy whose source names two versions is refused."""

from support.archival import BUCKET
from support.cluster import Cluster
from support.raw_s3 import RawS3Client


def test_repeated_version_id_is_refused(module_cluster: Cluster) -> None:
    client = RawS3Client(module_cluster)
    client.send_checked("PUT", f"/{BUCKET}/photo", b"pixels")
    headers = {"x-amz-copy-source": f"/{BUCKET}/photo?versionId=null&versionId=abc"}
    assert client.send_request("PUT", f"/{BUCKET}/copy", headers=headers).status_code == 400
