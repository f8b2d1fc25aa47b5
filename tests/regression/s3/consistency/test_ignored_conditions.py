"""A write whose condition or checksum does not hold, or cannot be evaluated, changes nothing."""

import pytest

from support.archival import BUCKET
from support.cluster import Cluster
from support.raw_s3 import RawS3Client
from support.s3 import send_raw_request

SOURCE = {"x-amz-copy-source": f"{BUCKET}/source"}
UNMODIFIED_SINCE = "x-amz-copy-source-if-unmodified-since"
CASES = {
    "rfc-850-date": (SOURCE | {UNMODIFIED_SINCE: "Sunday, 06-Nov-94 08:49:37 GMT"}, b""),
    "asctime-date": (SOURCE | {UNMODIFIED_SINCE: "Sun Nov  6 08:49:37 1994"}, b""),
    "utc-date": (SOURCE | {UNMODIFIED_SINCE: "Sun, 06 Nov 1994 08:49:37 UTC"}, b""),
    "copy-with-wrong-checksum": (SOURCE | {"x-amz-checksum-crc32": "AAAAAQ=="}, b""),
    "source-condition-without-source": ({"x-amz-copy-source-if-match": '"other"'}, b"new"),
}


@pytest.mark.parametrize("case", CASES)
def test_failed_condition_changes_nothing(module_cluster: Cluster, case: str) -> None:
    client = RawS3Client(module_cluster)
    target = f"/{BUCKET}/{case}"
    client.send_checked("PUT", f"/{BUCKET}/source", b"new")
    client.send_checked("PUT", target, b"old")
    response = send_raw_request(module_cluster, "PUT", target, *CASES[case])
    assert not response.startswith(b"HTTP/1.1 403"), response
    assert client.send_checked("GET", target).body == b"old"
