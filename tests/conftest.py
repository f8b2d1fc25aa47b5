"""Fixtures that start real clusters and stop them after the test."""

import contextlib
import os
import shutil
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import pytest

from stripeline_lab.emulated_disk import DISK_PROGRAM_NAME, NO_DELAY, EmulatedDisk
from stripeline_lab.scenario import DiskModel
from support.cluster import BINARY_DIRECTORY, Cluster
from support.s3 import create_bucket

os.environ["AWS_EC2_METADATA_DISABLED"] = "true"

ClusterFactory = Callable[..., Cluster]


@contextlib.contextmanager
def manage_clusters(directory: Path) -> Iterator[ClusterFactory]:
    clusters: list[Cluster] = []

    def create(start: bool = True, **topology: Any) -> Cluster:
        cluster = Cluster(directory / f"cluster{len(clusters)}", **topology)
        clusters.append(cluster)
        if start:
            cluster.start()
        return cluster

    try:
        yield create
    finally:
        for cluster in clusters:
            cluster.stop()
            # Each etcd member preallocates 128 MB. The logs stay, for diagnosing a failure.
            for process in cluster.list_processes():
                shutil.rmtree(process["data_directory"], ignore_errors=True)
    assert [line for cluster in clusters for line in cluster.list_crashes()] == []


@pytest.fixture
def create_cluster(tmp_path: Path) -> Iterator[ClusterFactory]:
    """Returns a function that takes the arguments of create_topology and starts a cluster."""
    with manage_clusters(tmp_path) as create:
        yield create


@pytest.fixture
def create_disk(tmp_path: Path) -> Iterator[Callable[..., EmulatedDisk]]:
    """Returns a function that mounts an emulated disk, which can be made to fail or hang.

    Request it before `create_cluster`, so that the cluster stops before its disks go.
    """
    if not os.access("/dev/fuse", os.R_OK | os.W_OK):
        pytest.skip("this user cannot use FUSE, as in an unprivileged container")
    with contextlib.ExitStack() as cleanup:

        def create(name: str, model: DiskModel = NO_DELAY) -> EmulatedDisk:
            program = BINARY_DIRECTORY / DISK_PROGRAM_NAME
            disk = EmulatedDisk(program, tmp_path / f"{name}.backing", tmp_path / name, model)
            cleanup.callback(disk.unmount)
            disk.set_delayed(model != NO_DELAY)
            return disk

        yield create


@pytest.fixture
def cluster(create_cluster: ClusterFactory) -> Cluster:
    """Returns a running cluster of six racks with four nodes each."""
    return create_cluster()


@pytest.fixture
def s3(cluster: Cluster) -> Any:
    """Returns a boto3 client of `cluster`."""
    return cluster.create_s3_client()


@pytest.fixture
def bucket(s3: Any) -> str:
    """Returns the name of a new, empty bucket."""
    return create_bucket(s3)


@pytest.fixture(scope="module")
def create_module_cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[ClusterFactory]:
    """As create_cluster, for clusters that the tests of one file share."""
    with manage_clusters(tmp_path_factory.mktemp("module")) as create:
        yield create
