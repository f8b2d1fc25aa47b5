"""A node that restarts with a disk that differs from what `meta` expects."""

import shutil
from collections.abc import Iterator
from pathlib import Path

import pytest

from conftest import ClusterFactory
from support.cluster import Cluster, wait_until
from support.objects import upload_objects, verify_objects

BUCKET = "bucket"
NODE = "r0n0"
OTHER_NODE = "r1n0"
SETTINGS = '[maintenance]\nrepair_delay = "1s"'


class LoadedCluster:
    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.s3 = cluster.create_s3_client()
        self.s3.create_bucket(Bucket=BUCKET)
        self.objects = upload_objects(self.s3, BUCKET, [10_000] * 200)

    def get_directory(self, node: str = NODE) -> Path:
        return Path(self.cluster.get_process(node)["data_directory"])

    def list_pieces(self, node: str = NODE) -> set[Path]:
        return set((self.get_directory(node) / "pieces").iterdir())

    def count_pieces(self) -> int:
        nodes = self.cluster.list_processes("node")
        return sum(len(self.list_pieces(node["name"])) for node in nodes)

    def expect_refusal(self, cause: str) -> None:
        pieces = self.list_pieces()
        result = self.cluster.run(
            "node", "--config", self.cluster.config_path, "--name", NODE, check=False
        )
        assert result.returncode != 0
        assert cause in result.stderr
        assert pieces and self.list_pieces() == pieces


@pytest.fixture(scope="module")
def shared_cluster(create_module_cluster: ClusterFactory) -> LoadedCluster:
    return LoadedCluster(create_module_cluster(nodes_per_rack=3, settings=SETTINGS))


@pytest.fixture
def loaded(shared_cluster: LoadedCluster) -> Iterator[LoadedCluster]:
    """Yields the cluster with NODE stopped, and checks afterwards that it becomes whole again."""
    shared_cluster.cluster.stop(NODE)
    yield shared_cluster
    shared_cluster.cluster.start()
    expected_count = 3 * len(shared_cluster.objects)
    wait_until(lambda: shared_cluster.count_pieces() == expected_count, "three copies of each")
    verify_objects(shared_cluster.s3, BUCKET, shared_cluster.objects)


def test_refuses_the_disk_of_another_node(loaded: LoadedCluster) -> None:
    identity_path = loaded.get_directory() / "identity"
    identity = identity_path.read_bytes()
    shutil.copy(loaded.get_directory(OTHER_NODE) / "identity", identity_path)
    loaded.expect_refusal("meta refused the registration")
    identity_path.write_bytes(identity)


def test_refuses_pieces_without_an_identity(loaded: LoadedCluster) -> None:
    identity_path = loaded.get_directory() / "identity"
    identity = identity_path.read_bytes()
    identity_path.unlink()
    loaded.expect_refusal("no identity file")
    identity_path.write_bytes(identity)


def test_removes_garbage_through_the_logged_delete_path(loaded: LoadedCluster) -> None:
    unknown_path = loaded.get_directory() / "pieces" / ("ab" * 16)
    unfinished_path = loaded.get_directory() / "incoming" / ("cd" * 16)
    unknown_path.write_bytes(b"garbage")
    unfinished_path.write_bytes(b"garbage")
    loaded.cluster.start(NODE)
    assert not unfinished_path.exists()
    wait_until(lambda: not unknown_path.exists(), "the unknown file is deleted")
    assert f"deleting copy: copy_id={unknown_path.name}" in loaded.cluster.read_log(NODE)


def test_reports_the_copies_of_an_emptied_disk_as_missing(loaded: LoadedCluster) -> None:
    assert loaded.list_pieces()
    shutil.rmtree(loaded.get_directory())
    loaded.cluster.start(NODE)
    last_pass = loaded.cluster.read_log(NODE).rsplit("reconciled: ", 1)[1]
    assert last_pass.startswith("piece_count=0")
    assert "missing_count=0" not in last_pass
