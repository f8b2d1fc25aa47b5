"""rclone works with Signature Version 2, although its Date header ends in "UTC"."""

import subprocess
from collections.abc import Callable

import pytest

from support.archival import BUCKET
from support.cluster import DEFAULT_TIMEOUT_S, Cluster
from support.raw_s3 import RawS3Client


@pytest.mark.xfail(strict=True, reason="the gateway refuses a Date header that ends in UTC")
def test_rclone_reads_with_signature_version_2(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster()
    RawS3Client(cluster).send_checked("PUT", f"/{BUCKET}/photo", b"pixels")
    summary = cluster.get_summary()
    command = [
        *"rclone --config=/dev/null --retries=1 --s3-provider=Other --s3-v2-auth".split(),
        f"--s3-endpoint={summary['endpoint']}",
        f"--s3-access-key-id={summary['access_key']}",
        f"--s3-secret-access-key={summary['secret_key']}",
        "cat",
        f":s3:{BUCKET}/photo",
    ]
    result = subprocess.run(
        command, env=cluster.get_environment(), capture_output=True, timeout=DEFAULT_TIMEOUT_S
    )
    assert result.stdout == b"pixels", result.stderr
