"""Expiry does not abort a multipart upload whose part was acknowledged a moment before.

While the gateway expires idle uploads in key order, clients send a part to those that are next.
"""

import contextlib
import random
import time
from collections.abc import Callable

from support.archival import BUCKET
from support.background import repeat_in_background
from support.cluster import Cluster
from support.raw_s3 import RawS3Client

UPLOAD_COUNT = 2000
EXPIRY_S = 6
CLIENT_COUNT = 12


def test_upload_with_new_part_is_not_expired(start_cluster: Callable[..., Cluster]) -> None:
    client = RawS3Client(start_cluster(settings=f'[gateway]\nupload_expiry = "{EXPIRY_S}s"'))
    paths = [f"/{BUCKET}/{index:05}" for index in range(UPLOAD_COUNT)]
    responses = client.send_requests([("POST", f"{path}?uploads") for path in paths], 128)
    targets = [
        f"{path}?uploadId={response.get_element('UploadId')}"
        for path, response in zip(paths, responses)
    ]
    used_indexes: set[int] = set()
    status_codes: list[int] = []  # Of ListParts, shortly after an acknowledged part.
    scan_index = 0

    def upload_part() -> None:
        time.sleep(random.uniform(0, 0.2))
        index = scan_index + random.randrange(8)
        if scan_index == 0 or index >= UPLOAD_COUNT or index in used_indexes:
            return
        used_indexes.add(index)
        start_time = time.monotonic()
        if client.send_request("PUT", f"{targets[index]}&partNumber=1", b"x").status_code == 200:
            time.sleep(0.3)
            status_code = client.send_request("GET", targets[index]).status_code
            if time.monotonic() - start_time < EXPIRY_S / 2:
                status_codes.append(status_code)

    deadline = time.monotonic() + 40
    with contextlib.ExitStack() as clients:
        for _ in range(CLIENT_COUNT):
            clients.enter_context(repeat_in_background(upload_part))
        while scan_index < UPLOAD_COUNT and time.monotonic() < deadline and 404 not in status_codes:
            is_aborted = client.send_request("GET", targets[scan_index]).status_code == 404
            scan_index += is_aborted or scan_index in used_indexes
    assert scan_index > 0, "no upload expired"
    assert 404 not in status_codes
