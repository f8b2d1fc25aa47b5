"""A repeated commit of a 0.1.0 gateway does not take effect after a later DELETE of its key."""

import contextlib

import pytest

from regression.operations.upgrade.test_upgrade_fails_puts import (  # noqa: F401
    cluster,
    count_commit_requests,
    stop_holder,
)
from support.archival import BUCKET
from support.cluster import Cluster, wait_until
from support.metalog_cluster import VOTERS
from support.polling import poll_until
from support.raw_s3 import RawS3Client

KEY_PATH = f"/{BUCKET}/key"
RETRY_DURATION_S = 15
OPEN_BUG = pytest.mark.xfail(strict=False, reason="the key is absent before and after")


@pytest.mark.parametrize(
    "methods",
    ["PUT", pytest.param("DELETE", marks=OPEN_BUG), pytest.param("PUT DELETE", marks=OPEN_BUG)],
)
def test_abandoned_put_keeps_later_writes(cluster: Cluster, methods: str) -> None:  # noqa: F811
    """The case "PUT" is the control."""
    put, node = stop_holder(cluster)
    client = RawS3Client(cluster)
    with contextlib.closing(put._connection) as connection:
        connection.sendall(put._unsent_bytes)
        wait_until(lambda: count_commit_requests(cluster) > len(VOTERS), "a repeated commit")
    for method in methods.split():
        client.send_checked(method, KEY_PATH, b"later" if method == "PUT" else b"")

    def get_object_state() -> tuple[int, str | None]:
        response = client.send_request("HEAD", KEY_PATH)
        return response.status_code, response.headers.get("etag")

    expected_state = get_object_state()
    cluster.start(node)
    poll_until(lambda: get_object_state() != expected_state, RETRY_DURATION_S)
    assert get_object_state() == expected_state
