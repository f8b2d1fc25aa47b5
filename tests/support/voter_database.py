"""The RocksDB files of a voter."""

import os
from pathlib import Path

from support.archival import BUCKET
from support.cluster import Cluster, wait_until
from support.raw_s3 import RawS3Client

LOG_RECORD_HEADER_BYTES = 7


def get_database_directory(cluster: Cluster, voter: str) -> Path:
    (directory,) = (cluster.directory / voter).glob("database-*")
    return directory


def get_manifest_path(cluster: Cluster, voter: str) -> Path:
    directory = get_database_directory(cluster, voter)
    return directory / (directory / "CURRENT").read_text().strip()


def truncate_manifest(cluster: Cluster, voter: str) -> None:
    """Removes the last byte."""
    path = get_manifest_path(cluster, voter)
    os.truncate(path, path.stat().st_size - 1)


def write_until_flush(cluster: Cluster, voter: str) -> None:
    """Writes object records of 12 KB until the MANIFEST of `voter` records a further table."""
    client = RawS3Client(cluster)
    manifest = get_manifest_path(cluster, voter)
    manifest_bytes = manifest.stat().st_size
    tables = set(manifest.parent.glob("*.sst"))
    headers = {"Content-Disposition": "a" * 12_000}

    def write_batch() -> bool:
        client.send_requests(
            [("PUT", f"/{BUCKET}/filler-{index}", b"", headers) for index in range(128)]
        )
        return not set(manifest.parent.glob("*.sst")) <= tables

    wait_until(write_batch, f"a flush of {voter}")
    wait_until(lambda: manifest.stat().st_size > manifest_bytes, f"a new record in {manifest}")
