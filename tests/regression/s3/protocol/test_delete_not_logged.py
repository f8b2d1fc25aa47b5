"""A delete is logged before the metadata answers, since the gateway may stop meanwhile."""

from collections.abc import Callable

from support.archival import BUCKET
from support.cluster import Cluster
from support.raw_s3 import RawS3Client


def test_delete_is_logged_before_its_outcome(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster()
    client = RawS3Client(cluster)
    # Only a line that precedes the answer can name a delete that the metadata then refuses.
    assert client.send_request("DELETE", f"/not-{BUCKET}/photo").status_code == 404
    (line,) = [line for line in cluster.read_log("gateway0").splitlines() if "/photo" in line]
    assert f"deleting: access_key={cluster.get_summary()['access_key']}" in line
    assert "count=1 error=NoSuchBucket" in cluster.read_log("gateway0")
