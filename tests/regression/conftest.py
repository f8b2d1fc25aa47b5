"""Fixtures of the regression tests, each of which reproduces one bug."""

import contextlib
import functools
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import pytest

from stripeline_lab.errors import LabError
from support.archival import BUCKET
from support.cluster import Cluster
from support.mounts import mount_tmpfs
from support.namespace_cluster import NamespaceCluster, enter_router_namespace
from support.raw_s3 import RawS3Client

SMALL_TOPOLOGY = {"rack_count": 3, "nodes_per_rack": 1}


def start_with_bucket(create_cluster: Callable[..., Cluster], **topology: Any) -> Cluster:
    cluster = create_cluster(**(SMALL_TOPOLOGY | topology))
    RawS3Client(cluster).send_checked("PUT", f"/{BUCKET}/")
    return cluster


@pytest.fixture
def start_cluster(create_cluster: Callable[..., Cluster]) -> Callable[..., Cluster]:
    """As create_cluster, but the cluster has BUCKET, and SMALL_TOPOLOGY gives the defaults."""
    return functools.partial(start_with_bucket, create_cluster)


@pytest.fixture(scope="module")
def module_cluster(create_module_cluster: Callable[..., Cluster]) -> Cluster:
    """Returns a cluster of three nodes with BUCKET, which the tests of one file share."""
    return start_with_bucket(create_module_cluster)


@pytest.fixture
def cleanup() -> Iterator[contextlib.ExitStack]:
    """Request it before `start_cluster` for resources that must outlive the cluster."""
    with contextlib.ExitStack() as stack:
        yield stack


@pytest.fixture
def memory_disks(tmp_path: Path) -> Iterator[dict[str, list[Path]]]:
    """Returns `node_disks` on a tmpfs, to write many blocks. Request it before `start_cluster`."""
    with mount_tmpfs(tmp_path / "memory", "size=3g") as directory:
        yield {f"r{rack}n0": [directory / f"r{rack}n0"] for rack in range(3)}


@pytest.fixture
def start_namespace_cluster(
    cleanup: contextlib.ExitStack, create_cluster: Callable[..., Cluster]
) -> Callable[..., Cluster]:
    """As start_cluster, for a NamespaceCluster. The test runs in the namespace of its router."""
    try:
        cleanup.enter_context(enter_router_namespace())
    except LabError:
        pytest.skip("this user cannot create namespaces, as in an unprivileged container")

    def create_namespace_cluster(**arguments: Any) -> Cluster:
        # create_cluster stops and checks the processes of this directory after the test.
        cluster = NamespaceCluster(
            create_cluster(start=False, **SMALL_TOPOLOGY).directory, **arguments
        )
        cluster.start()
        return cluster

    return functools.partial(start_with_bucket, create_namespace_cluster)
