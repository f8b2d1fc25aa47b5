"""DeleteObjects never deletes a key that is only a part of the one that it names."""

import pytest

from support.archival import BUCKET
from support.cluster import Cluster
from support.raw_s3 import RawS3Client


@pytest.mark.parametrize(
    "suffix", ["&#4294967296;.tmp", "&#x100000000;.tmp", "<b>.tmp</b>", "</Key><Key>other"]
)
def test_malformed_key_is_refused(module_cluster: Cluster, suffix: str) -> None:
    client = RawS3Client(module_cluster)
    client.send_checked("PUT", f"/{BUCKET}/photo", b"bytes")
    body = f"<Delete><Object><Key>photo{suffix}</Key></Object></Delete>".encode()
    assert client.send_request("POST", f"/{BUCKET}/?delete", body).status_code == 400
    client.send_checked("GET", f"/{BUCKET}/photo")
