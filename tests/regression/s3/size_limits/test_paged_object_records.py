"""Reads of an object whose extents the gateway looks up in several pages."""

import os
from collections.abc import Callable

import pytest

from support.archival import BUCKET
from support.cluster import Cluster
from support.raw_http import read_response
from support.raw_s3 import RawS3Client
from support.s3 import KIB, MIB

PART_SIZES = (5 * MIB + 1, 3 * MIB)
PAGE_BYTES = 512 * 4 * KIB
SETTINGS = '[cluster]\nmax_block_size = "4KiB"'
TARGET = f"/{BUCKET}/large"


@pytest.mark.parametrize("pack_objects", [False, True])
def test_every_kind_of_read_crosses_pages(
    start_cluster: Callable[..., Cluster], pack_objects: bool
) -> None:
    cluster = start_cluster(pack_objects=pack_objects, settings=SETTINGS)
    client, s3 = RawS3Client(cluster), cluster.create_s3_client()
    parts = [os.urandom(size) for size in PART_SIZES]
    payload = b"".join(parts)

    def upload_parts(target: str, requests: list[tuple[bytes, dict[str, str]]]) -> None:
        upload_id = client.send_checked("POST", f"{target}?uploads").get_element("UploadId")
        for number, (body, headers) in enumerate(requests, 1):
            part_target = f"{target}?partNumber={number}&uploadId={upload_id}"
            client.send_checked("PUT", part_target, body, headers)
        upload = {"Bucket": BUCKET, "Key": target.rpartition("/")[2], "UploadId": upload_id}
        listed_parts = [
            {"PartNumber": part["PartNumber"], "ETag": part["ETag"]}
            for part in s3.list_parts(**upload)["Parts"]
        ]
        s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": listed_parts})

    upload_parts(TARGET, [(part, {}) for part in parts])

    for headers, expected in (
        ({"Range": f"bytes={PAGE_BYTES - 1}-{PAGE_BYTES}"}, payload[PAGE_BYTES - 1 :][:2]),
        ({"Range": f"bytes={PAGE_BYTES + 5}-"}, payload[PAGE_BYTES + 5 :]),
        ({"Range": "bytes=-10"}, payload[-10:]),
        ({"Range": f"bytes={3 * PAGE_BYTES}-", "If-Range": '"other"'}, payload),
        ({"Range": f"bytes={len(payload)}-", "If-Range": '"other"'}, payload),
    ):
        is_equal = client.send_request("GET", TARGET, headers=headers).body == expected
        assert is_equal, headers
    past_end = {"Range": f"bytes={len(payload)}-"}
    assert client.send_request("GET", TARGET, headers=past_end).status_code == 416

    for number, part in enumerate(parts, 1):
        is_equal = client.send_request("GET", f"{TARGET}?partNumber={number}").body == part
        assert is_equal, f"partNumber={number}"
    headers = client.send_request("HEAD", f"{TARGET}?partNumber=2").headers
    assert headers["x-amz-mp-parts-count"] == "2"
    assert headers["content-range"] == f"bytes {len(parts[0])}-{len(payload) - 1}/{len(payload)}"
    assert client.send_request("GET", f"{TARGET}?partNumber=3").status_code == 416

    first, last = PAGE_BYTES + 7, 2 * PAGE_BYTES + 9 * KIB
    source = {"x-amz-copy-source": TARGET, "x-amz-copy-source-range": f"bytes={first}-{last}"}
    upload_parts(f"/{BUCKET}/copy", [(b"", source)])
    is_equal = client.send_checked("GET", f"/{BUCKET}/copy").body == payload[first : last + 1]
    assert is_equal, "UploadPartCopy"

    # New attributes change the record but not its extents, so a download continues.
    with client.open_connection(4 * KIB) as connection:
        connection.sendall(client.format_request("GET", TARGET))
        assert connection.recv(1) == b"H"
        replace = {"x-amz-copy-source": TARGET, "x-amz-metadata-directive": "REPLACE"}
        client.send_checked("PUT", TARGET, headers=replace)
        is_equal = read_response(connection).body == payload
        assert is_equal, "GET during a change of the attributes"
