"""A retry of CompleteMultipartUpload that overlaps the first request does not get NoSuchUpload."""

from support.archival import BUCKET
from support.cluster import Cluster
from support.metalog_cluster import VOTERS
from support.monitoring import wait_for_writer, wait_until_healthy
from support.multipart import prepare_completion
from support.raw_s3 import RawS3Client


def test_concurrent_completions_find_upload(module_cluster: Cluster) -> None:
    client = RawS3Client(module_cluster)
    for index in range(20):
        path = f"/{BUCKET}/concurrent-{index}"
        responses = client.send_requests(2 * [prepare_completion(client, path, b"frames")])
        assert client.send_checked("GET", path).body == b"frames"
        assert 404 not in [response.status_code for response in responses]


def test_retry_during_failover_finds_upload(module_cluster: Cluster) -> None:
    client = RawS3Client(module_cluster)
    for index in range(10):
        path = f"/{BUCKET}/failover-{index}"
        completion = prepare_completion(client, path, b"frames")
        wait_until_healthy(module_cluster, *VOTERS)
        writer = wait_for_writer(module_cluster)
        module_cluster.pause(writer)
        client.send_request(*completion, timeout_s=0.4)
        retry = client.send_request(*completion)
        module_cluster.resume(writer)
        assert client.send_checked("GET", path).body == b"frames"
        assert retry.get_element("Code") != "NoSuchUpload"
