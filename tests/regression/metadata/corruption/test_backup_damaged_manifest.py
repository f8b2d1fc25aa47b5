"""After a bit changes in the writer's MANIFEST, a backup fails or holds every earlier write."""

import struct
from collections.abc import Callable
from pathlib import Path

from support.archival import BUCKET, upload_blocks
from support.backups import create_backup, restore_backup
from support.cluster import Cluster
from support.metalog_cluster import VOTERS
from support.monitoring import wait_for_writer, wait_until_healthy
from support.raw_s3 import RawS3Client
from support.voter_database import LOG_RECORD_HEADER_BYTES, get_manifest_path


def flip_length_bit_of_last_record(path: Path) -> None:
    contents = path.read_bytes()
    offset = next_offset = 0
    while next_offset < len(contents):
        offset = next_offset
        next_offset += LOG_RECORD_HEADER_BYTES + struct.unpack_from("<H", contents, offset + 4)[0]
    with open(path, "r+b") as manifest:
        manifest.seek(offset + 5)
        manifest.write(bytes([contents[offset + 5] ^ 0x40]))


def test_successful_backup_is_complete(
    tmp_path: Path, start_cluster: Callable[..., Cluster]
) -> None:
    cluster = start_cluster()
    client = RawS3Client(cluster)
    for name in ("first", "second"):  # Each backup flushes, which extends the MANIFEST.
        client.send_checked("PUT", f"/{BUCKET}/{name}", b"data")
        create_backup(cluster, name)
    objects = upload_blocks(cluster, [4] * 100)
    flip_length_bit_of_last_record(get_manifest_path(cluster, wait_for_writer(cluster)))
    backup = tmp_path / "backup"
    result = cluster.run("metadata", "backup", "--output", backup, check=False)
    if result.returncode != 0:
        assert result.stderr
        return

    restore_backup(cluster, backup)
    wait_until_healthy(cluster, *VOTERS)
    for key in objects:
        assert client.send_request("HEAD", f"/{BUCKET}/{key}").status_code != 404
