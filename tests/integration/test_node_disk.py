"""A node that restarts with a disk that differs from what `meta` expects."""

import shutil
from collections.abc import Iterator
from pathlib import Path

import pytest

from conftest import ClusterFactory
from support.archival import upload_mixed_blocks
from support.cluster import Cluster, run_stripeline, wait_until
from support.objects import upload_objects, verify_objects
from support.storage import list_blocks

BUCKET = "bucket"
NODE = "r0n0"
OTHER_NODE = "r1n0"
SETTINGS = '[maintenance]\nrepair_delay = "1s"\n[meta]\nquarantine = "1s"'


class LoadedCluster:
    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.s3 = cluster.create_s3_client()
        self.objects = upload_mixed_blocks(cluster, 200, BUCKET)

    def get_directory(self, node: str = NODE) -> Path:
        return Path(self.cluster.get_process(node)["data_directory"])

    def list_pieces(self, node: str = NODE) -> set[Path]:
        return set(self.get_directory(node).glob("pieces/*/*"))

    def count_pieces(self) -> int:
        nodes = self.cluster.list_processes("node")
        return sum(len(self.list_pieces(node["name"])) for node in nodes)

    def fill_node(self) -> None:
        """Uploads objects until NODE holds a copy."""
        while not self.list_pieces():
            self.objects |= upload_objects(self.s3, BUCKET, [10_000], f"{len(self.objects)}-")

    def assert_repaired(self) -> None:
        expected_count = 3 * len(list_blocks(self.cluster))
        wait_until(lambda: self.count_pieces() == expected_count, "three copies of each")
        verify_objects(self.s3, BUCKET, self.objects)

    def run_refused_node(self) -> str:
        """Returns the error message."""
        result = self.cluster.run(
            "node", "--config", self.cluster.config_path, "--name", NODE, check=False
        )
        assert result.returncode != 0
        return result.stderr

    def expect_refusal(self, cause: str) -> None:
        pieces = self.list_pieces()
        assert cause in self.run_refused_node()
        assert pieces and self.list_pieces() == pieces


@pytest.fixture(scope="module")
def shared_cluster(create_module_cluster: ClusterFactory) -> LoadedCluster:
    return LoadedCluster(create_module_cluster(nodes_per_rack=3, settings=SETTINGS))


@pytest.fixture
def loaded(shared_cluster: LoadedCluster) -> Iterator[LoadedCluster]:
    """Yields the cluster with NODE stopped, and checks afterwards that it becomes whole again."""
    # Repair may have moved every copy off NODE during a slow test.
    shared_cluster.fill_node()
    shared_cluster.cluster.stop(NODE)
    yield shared_cluster
    shared_cluster.cluster.start()
    shared_cluster.assert_repaired()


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


def test_refuses_an_empty_mount_point(loaded: LoadedCluster, tmp_path: Path) -> None:
    directory = loaded.get_directory()
    directory.rename(tmp_path / "unmounted")
    for _ in range(2):
        assert f"stripeline disk replace {NODE} {directory}" in loaded.run_refused_node()
    shutil.rmtree(directory)
    (tmp_path / "unmounted").rename(directory)


def test_a_replaced_machine_cannot_retake_its_node(loaded: LoadedCluster, tmp_path: Path) -> None:
    directory = loaded.get_directory()
    directory.rename(tmp_path / "old")
    loaded.cluster.run("disk", "replace", NODE)
    loaded.cluster.start(NODE)
    loaded.cluster.stop(NODE)
    directory.rename(tmp_path / "new")
    (tmp_path / "old").rename(directory)
    loaded.expect_refusal("holds a disk that was replaced")
    shutil.rmtree(directory)
    (tmp_path / "new").rename(directory)
    loaded.cluster.start(NODE)
    loaded.fill_node()


def test_a_clone_does_not_displace_the_running_node(loaded: LoadedCluster, tmp_path: Path) -> None:
    cluster = loaded.cluster
    clone = tmp_path / "clone"
    shutil.copytree(cluster.directory / "certs", clone / "certs")
    shutil.copytree(loaded.get_directory(), clone / NODE)
    port_line = f"port = {cluster.get_process(NODE)['port']}\n"
    config = cluster.config_path.read_text().replace(port_line, "port = 6000\n")
    (clone / "stripeline.toml").write_text(config)
    cluster.start(NODE)
    registration_count = cluster.read_log(NODE).count("registered:")
    run_stripeline("cluster", "up", "--dir", clone, "--timeout", "0s", "--only", NODE)
    try:
        log_path = clone / "logs" / f"{NODE}.log"
        wait_until(lambda: log_path.read_text().count("another process runs as") >= 3, "refusals")
        assert "registered:" not in log_path.read_text()
    finally:
        run_stripeline("cluster", "down", "--dir", clone, "--only", NODE)
    assert cluster.read_log(NODE).count("registered:") == registration_count


def test_reports_the_copies_of_a_replaced_disk_as_missing(create_cluster: ClusterFactory) -> None:
    # Repair runs, but has no other node on which to replace the copies before the report.
    loaded = LoadedCluster(create_cluster(rack_count=3, nodes_per_rack=1, settings=SETTINGS))
    loaded.cluster.stop(NODE)
    block_count = len(list_blocks(loaded.cluster))
    assert block_count
    shutil.rmtree(loaded.get_directory())
    loaded.cluster.run("disk", "replace", NODE)
    loaded.cluster.start(NODE)
    last_pass = loaded.cluster.read_log(NODE).rsplit("reconciled: ", 1)[1]
    assert last_pass.startswith(f"piece_count=0 missing_count={block_count} ")
    loaded.assert_repaired()
