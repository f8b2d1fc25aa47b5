"""A job of a 0.1.0 archiver reports no healthy copy as damaged.

Every other role is upgraded, and clients append small objects to open blocks while jobs run.
"""

import re
import uuid
from collections.abc import Callable
from pathlib import Path

from support.archival import BUCKET, upload_blocks
from support.background import repeat_in_background
from support.cluster import Cluster
from support.metalog_cluster import VOTERS
from support.old_release import start_old_release, upgrade_roles
from support.polling import poll_until
from support.raw_s3 import RawS3Client


def test_no_copy_is_reported_bad(old_binary: Path, create_cluster: Callable[..., Cluster]) -> None:
    cluster = create_cluster(start=False, rack_count=5, nodes_per_rack=4)
    start_old_release(old_binary, cluster)
    upload_blocks(cluster, [1000])
    upgrade_roles(cluster, "meta", "node", "gateway")
    client = RawS3Client(cluster)

    def put_small_objects() -> None:
        client.send_requests([("PUT", f"/{BUCKET}/{uuid.uuid4()}", bytes(50)) for _ in range(3)])

    def list_reports() -> list[str]:
        return re.findall("bad copy: .*", "".join(map(cluster.read_log, VOTERS)))

    with repeat_in_background(put_small_objects, interval_s=0.005):
        for index in range(12):
            upload_blocks(cluster, [70_000] * 9, prefix=f"round-{index}-")
            result = cluster.run("archive", "run", "--older-than", "0s", "--detach", check=False)
            assert not poll_until(list_reports, 2), list_reports()
    assert "only with upgraded archivers" in result.stderr
