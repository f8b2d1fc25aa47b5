"""rclone works with Signature Version 2, although its Date header ends in "UTC"."""

import subprocess
from collections.abc import Callable

from support.archival import BUCKET
from support.cluster import DEFAULT_TIMEOUT_S, Cluster
from support.raw_s3 import RawS3Client


def test_rclone_reads_with_signature_version_2(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster()
    RawS3Client(cluster).send_checked("PUT", f"/{BUCKET}/photo", b"pixels")
    summary = cluster.get_summary()
    command = [
        *"rclone --config=/dev/null --retries=1 --s3-provider=Other --s3-v2-auth".split(),
        f"--s3-endpoint={summary['endpoint']}",
        f"--s3-access-key-id={summary['access_key']}",
        f"--s3-secret-access-key={summary['secret_key']}",
    ]
    for action, path, expected_output in (("cat", "photo", b"pixels"), ("lsf", "", b"photo\n")):
        result = subprocess.run(
            [*command, action, f":s3:{BUCKET}/{path}"],
            env=cluster.get_environment(),
            capture_output=True,
            timeout=DEFAULT_TIMEOUT_S,
        )
        assert result.stdout == expected_output, result.stderr
