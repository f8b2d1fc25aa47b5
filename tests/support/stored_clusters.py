"""Archives of stopped clusters, in tests/fixtures."""

import tarfile
from pathlib import Path

from support.cluster import REPOSITORY_DIRECTORY, Cluster

FIXTURE_DIRECTORY = REPOSITORY_DIRECTORY / "tests/fixtures"
# Keys and logs are not stored data, and etcd's directory is never read back.
EXCLUDED_NAMES = {"etcd", "etcd.log", "process.lock", "LOG"}


def generate_contents(key: str, size: int) -> bytes:
    return b"".join(f"{key}:{index};".encode() for index in range(size))[:size]


def write_archive(cluster: Cluster, name: str, *other_paths: str) -> None:
    """Stores the data of every process, and `other_paths` of the cluster's directory."""
    with tarfile.open(FIXTURE_DIRECTORY / f"{name}.tar.xz", "w:xz") as archive:
        for path in other_paths:
            archive.add(cluster.directory / path, path)
        for process in cluster.list_processes():
            archive.add(
                process["data_directory"],
                process["name"],
                filter=lambda entry: None if Path(entry.name).name in EXCLUDED_NAMES else entry,
            )


def extract_archive(cluster: Cluster, name: str) -> None:
    with tarfile.open(FIXTURE_DIRECTORY / f"{name}.tar.xz") as archive:
        archive.extractall(cluster.directory)
