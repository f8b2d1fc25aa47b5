"""No metadata group that is restored, rolled back or misconfigured has a needed file deleted."""

import itertools
import re
import shutil
from pathlib import Path

import pytest

from conftest import ClusterFactory
from support.backups import create_backup, wait_for_fsck_report
from support.cluster import Cluster, list_group_voters, wait_until
from support.meta_groups import generate_keys, get_id_group, restore_group
from support.metalog_cluster import MetalogCluster
from support.objects import verify_objects
from support.s3 import expect_error
from support.storage import list_blocks, list_piece_files
from support.topology_file import edit_topology

GROUP_COUNT = 2
BUCKET = "media"
ROOT_VOTERS, GROUP_VOTERS = list_group_voters(0), list_group_voters(1)
NODES = ["r0n0", "r1n0", "r2n0"]
# Without a quarantine, a file that a group calls unknown is deleted at once.
SETTINGS = '[meta]\nquarantine = "0s"\n[node]\nreconcile_interval = "1s"\n'


@pytest.fixture
def cluster(create_cluster: ClusterFactory) -> Cluster:
    cluster = create_cluster(
        rack_count=len(NODES), nodes_per_rack=1, settings=SETTINGS, meta_group_count=GROUP_COUNT
    )
    cluster.create_s3_client().create_bucket(Bucket=BUCKET)
    return cluster


def write_objects(
    cluster: Cluster, prefix: str, group: int, bucket: str = BUCKET
) -> dict[str, bytes]:
    s3 = cluster.create_s3_client()
    keys = itertools.islice(generate_keys(bucket, prefix, group, GROUP_COUNT), 3)
    objects = {key: key.encode() * 20_000 for key in keys}
    for key, body in objects.items():
        s3.put_object(Bucket=bucket, Key=key, Body=body)
    return objects


def list_block_files(cluster: Cluster) -> set[Path]:
    """Leaves out the files of writes that the gateway has repeated, which may be deleted."""
    files = {Path(copy["file"]) for block in list_blocks(cluster) for copy in block["copies"]}
    assert files
    return files


def wait_for_reconciles(cluster: Cluster, group: int = 1) -> None:
    """Returns once each node has made a whole further pass with `group`."""

    def count_passes(node: str) -> int:
        return len(re.findall(f"reconciled: .* group_id={group}", cluster.read_log(node)))

    for node, count in {node: count_passes(node) for node in NODES}.items():
        wait_until(lambda: count_passes(node) >= count + 2, f"passes of {node}")


def wait_for_status_error(cluster: Cluster, message: str) -> None:
    wait_until(lambda: message in cluster.run("metadata", "status", check=False).stderr, message)


def test_the_root_reveals_a_group_that_was_rolled_back(cluster: Cluster) -> None:
    objects = write_objects(cluster, "old", 0) | write_objects(cluster, "old", 1)
    disks = MetalogCluster(cluster)
    cluster.stop(*GROUP_VOTERS, "gateway0")
    for name in GROUP_VOTERS:
        disks.save_disk(name)
    cluster.start()
    old_files = list_block_files(cluster)
    objects |= write_objects(cluster, "new", 0)
    write_objects(cluster, "new", 1)
    files = list_block_files(cluster)
    assert {get_id_group(path.name) for path in files - old_files} == {0, 1}

    # Only the root remembers the group's later entries. Each reconcile makes the group report them.
    wait_for_reconciles(cluster)
    cluster.stop()
    for name in GROUP_VOTERS:
        disks.restore_disk(name)
    cluster.start()
    wait_for_reconciles(cluster)
    assert cluster.run_json("status")["deletes_frozen"]
    assert files <= set(list_piece_files(cluster))
    verify_objects(cluster.create_s3_client(), BUCKET, objects)  # No key is suspended.
    report = wait_for_fsck_report(cluster)
    assert report["deletes_frozen"] and set(report["problem_counts"]) == {"orphan_file"}


def test_a_restored_root_keeps_the_objects_of_the_other_group(cluster: Cluster) -> None:
    backup = create_backup(cluster)
    s3 = cluster.create_s3_client()
    s3.create_bucket(Bucket="later")
    objects = write_objects(cluster, "new", 1, bucket="later")
    files = list_block_files(cluster)

    restore_group(cluster, 0, backup)
    wait_until(lambda: wait_for_fsck_report(cluster)["ok"], "fsck passes")
    assert not cluster.run_json("status")["deletes_frozen"]
    wait_for_reconciles(cluster)
    assert files <= set(list_piece_files(cluster))
    verify_objects(s3, "later", objects)


def test_an_empty_or_renumbered_group_serves_nothing(cluster: Cluster, tmp_path: Path) -> None:
    root_objects = write_objects(cluster, "key", 0)
    objects = root_objects | write_objects(cluster, "key", 1)
    files = list_block_files(cluster)
    s3 = cluster.create_s3_client()

    # New machines form an empty store, which the root refuses.
    cluster.stop(*GROUP_VOTERS)
    paths = [
        cluster.directory / parent / name for parent in ("", "joined") for name in GROUP_VOTERS
    ]
    for index, path in enumerate(paths):
        path.rename(tmp_path / f"saved{index}")
    cluster.start(*GROUP_VOTERS, wait=False)
    wait_for_status_error(cluster, "the voters of group 1 lack its data")
    wait_for_reconciles(cluster, group=0)
    verify_objects(s3, BUCKET, root_objects)
    assert cluster.run("fsck", check=False).returncode != 0
    cluster.stop()
    for index, path in enumerate(paths):
        shutil.rmtree(path) if path.is_dir() else path.unlink()
        (tmp_path / f"saved{index}").rename(path)

    def swap_groups(text: str) -> str:
        for name in ROOT_VOTERS:
            text = text.replace(f'name = "{name}"', f'name = "{name}"\ngroup = 0x1')
        return text.replace("group = 1", "group = 0")

    def remove_group(text: str) -> str:
        return "[[metas]]".join(part for part in text.split("[[metas]]") if "group = 1" not in part)

    topology = (cluster.directory / "topology.toml").read_text()
    for edit, name, message in [
        (swap_groups, ROOT_VOTERS[0], "that of group 0, but the configuration has group = 1"),
        (swap_groups, GROUP_VOTERS[0], "that of group 1, but the configuration has group = 0"),
        (remove_group, ROOT_VOTERS[0], "group 1 holds objects"),
    ]:
        edit_topology(cluster, lambda _: edit(topology))
        assert message in cluster.run("meta", "--name", name, check=False).stderr
    old_config = shutil.copy(cluster.config_path, cluster.directory / "one-group.toml")
    edit_topology(cluster, lambda _: topology)
    cluster.start()
    assert (
        "has 2 metadata groups" in cluster.run("fsck", "--config", old_config, check=False).stderr
    )
    wait_for_reconciles(cluster)
    assert files <= set(list_piece_files(cluster))
    verify_objects(s3, BUCKET, objects)
    assert not cluster.run_json("status")["deletes_frozen"]


def test_redundancy_is_unknown_until_a_node_has_reached_every_group(cluster: Cluster) -> None:
    write_objects(cluster, "key", 1)
    cluster.stop(NODES[0])
    for path in list_piece_files(cluster, NODES[0]):
        path.unlink()
    # Only this node gets other ports for the group, on which nothing listens.
    config = cluster.config_path.read_text()
    cluster.config_path.write_text(config.replace("port = 320", "port = 325"))
    cluster.start(NODES[0])
    cluster.config_path.write_text(config)
    cause = f"{NODES[0]} has yet to reconcile with metadata group 1"
    wait_until(lambda: cause in cluster.run("status", check=False).stdout, cause)

    cluster.stop(NODES[0])
    cluster.start(NODES[0])
    wait_until(lambda: "Redundancy full" in cluster.run("status", check=False).stdout, "repair")
    assert all(path.exists() for path in list_block_files(cluster))


def test_a_revocation_is_confirmed_only_once_every_group_has_it(cluster: Cluster) -> None:
    key = cluster.run_json("key", "create")
    cluster.stop(*GROUP_VOTERS)
    result = cluster.run("key", "revoke", key["access_key"], check=False)
    assert result.returncode != 0 and "groups 1 have not applied it" in result.stderr
    cluster.start()
    cluster.run("key", "revoke", key["access_key"])
    with expect_error("InvalidAccessKeyId"):
        cluster.create_s3_client(key).list_buckets()


def test_a_group_serves_through_a_failover_while_the_root_is_down(cluster: Cluster) -> None:
    objects = write_objects(cluster, "old", 1)
    voters = cluster.run_json("metadata", "status", "--group", 1)["voters"]
    writer = next(voter["name"] for voter in voters if voter["state"] == "writer")
    cluster.stop(*ROOT_VOTERS, writer)
    cluster.start(writer)
    objects |= write_objects(cluster, "new", 1)
    verify_objects(cluster.create_s3_client(), BUCKET, objects)
    cluster.start()
    verify_objects(cluster.create_s3_client(), BUCKET, objects)
    assert not cluster.run_json("status")["deletes_frozen"]


def test_a_group_that_joins_a_running_cluster_is_empty(create_cluster: ClusterFactory) -> None:
    cluster = create_cluster(
        rack_count=len(NODES), nodes_per_rack=1, settings=SETTINGS, meta_group_count=1
    )
    s3 = cluster.create_s3_client()
    s3.create_bucket(Bucket=BUCKET)
    objects = write_objects(cluster, "old", 1)
    cluster.run("cluster", "up", "--dir", cluster.directory, "--meta-groups", GROUP_COUNT)
    assert len(cluster.run_json("metadata", "status")["voters"]) == 10
    cluster.stop()
    cluster.start()
    objects |= write_objects(cluster, "new", 1)
    wait_for_reconciles(cluster)
    verify_objects(s3, BUCKET, objects)
    assert {get_id_group(path.name) for path in list_piece_files(cluster)} == {0}
    assert wait_for_fsck_report(cluster)["ok"]
