"""A retry of CompleteMultipartUpload succeeds after its object was replaced or deleted."""

from collections.abc import Callable

from support.archival import BUCKET
from support.cluster import Cluster
from support.multipart import prepare_completion
from support.raw_s3 import RawS3Client


def test_retry_succeeds_after_overwrite(start_cluster: Callable[..., Cluster]) -> None:
    client = RawS3Client(start_cluster())
    path = f"/{BUCKET}/video"
    completion = prepare_completion(client, path, b"frames")
    result = client.send_checked(*completion).body
    client.send_checked("PUT", path, b"replacement")
    retry = client.send_request(*completion)
    assert client.send_checked("GET", path).body == b"replacement"
    assert retry.status_code == 200, retry.get_element("Code")
    assert retry.body == result

    client.send_checked("DELETE", path)
    assert client.send_checked(*completion).body == result
    assert client.send_request("GET", path).status_code == 404

    method, target, part_list = completion
    other_parts = part_list.replace(b"<PartNumber>1<", b"<PartNumber>2<")
    assert client.send_request(method, target, other_parts).status_code == 404
    assert client.send_request(method, target.replace("video", "x"), part_list).status_code == 404
    aborted = prepare_completion(client, path, b"frames")
    client.send_checked("DELETE", aborted[1])
    assert client.send_request(*aborted).status_code == 404
