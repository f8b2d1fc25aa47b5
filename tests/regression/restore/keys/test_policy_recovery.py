"""Revocations and share overrides survive a restore, for any backup and start order."""

import contextlib
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import pytest

from integration.test_stored_formats import start_fixture
from support.archival import get_job_status
from support.backups import create_backup, restore_backup, wait_for_fsck_report
from support.cluster import Cluster, wait_until
from support.monitoring import list_names
from support.polling import poll_until
from support.raw_rpc import call_meta, get_node_record
from support.raw_s3 import NO_RESPONSE, RawS3Client

NODE = "r0n0"
DRAINED_WHILE_DOWN = pytest.param(
    "down", marks=pytest.mark.xfail(strict=False, reason="the nodes never learn of their drain")
)


def get_final_status_code(client: RawS3Client) -> int | None:
    """Returns None while S3 is unavailable."""
    with contextlib.suppress(ConnectionError, TimeoutError):
        status_code = client.send_request("GET", "/", timeout_s=2).status_code
        return None if status_code in (NO_RESPONSE, 503) else status_code
    return None


def wait_for_final_status_code(cluster: Cluster) -> int:
    """Restarts the gateways, which cache keys, and returns the answer to the initial key."""
    cluster.stop(*list_names(cluster, "gateway"))
    cluster.start(wait=False)
    client = RawS3Client(cluster)
    status_code: int = wait_until(lambda: get_final_status_code(client), "an answer other than 503")
    return status_code


def test_node_cannot_forge_records_for_backup_without_secret(
    create_cluster: Callable[..., Cluster],
) -> None:
    cluster = start_fixture(create_cluster, "format-1-backup")
    restore_backup(cluster, cluster.directory / "backup")
    revocation = {1: 2**62, 2: cluster.get_summary()["access_key"]}
    share_override = {1: 2**62 + 1, 3: {1: "cluster", 2: 1.0}}
    request = {1: get_node_record(cluster, NODE).get(1, 0), 2: [revocation, share_override]}
    wait_until(
        lambda: call_meta(cluster, NODE, "ExchangePolicyRequest", request)[0] == 0, "the exchange"
    )
    assert wait_for_final_status_code(cluster) == 200
    cluster.run("archive", "set-share", "0.01", "--rack", "r0")
    assert get_job_status(cluster)["share_overrides"] == {"rack:r0": 0.01}


def test_revocation_survives_backups_with_other_secrets(
    create_cluster: Callable[..., Cluster],
) -> None:
    cluster = start_fixture(create_cluster, "format-1-backup")
    new_backup = create_backup(cluster, "new-backup")
    restore_backup(cluster, cluster.directory / "backup")
    assert wait_for_final_status_code(cluster) == 200
    cluster.run("key", "revoke", cluster.get_summary()["access_key"])
    cluster.run("archive", "set-share", "0.02")
    restore_backup(cluster, new_backup)
    assert wait_for_final_status_code(cluster) == 403
    wait_until(
        lambda: get_job_status(cluster)["share_overrides"] == {"cluster": 0.02}, "the override"
    )


def test_revocation_survives_a_second_restore(create_cluster: Callable[..., Cluster]) -> None:
    cluster = start_fixture(create_cluster, "format-1-backup")
    cluster.run("key", "revoke", cluster.get_summary()["access_key"])
    nodes = list_names(cluster, "node")
    policy_files = [cluster.directory / node / "policy" for node in nodes]
    wait_until(lambda: all(path.exists() for path in policy_files), "every node stores the record")
    sizes = [path.stat().st_size for path in policy_files]
    cluster.stop()
    restore_backup(cluster, cluster.directory / "backup")
    cluster.start(*nodes[: len(nodes) // 2])
    poll_until(lambda: [path.stat().st_size for path in policy_files] != sizes, 3)
    restore_backup(cluster, cluster.directory / "backup")
    assert wait_for_final_status_code(cluster) == 403


@pytest.mark.parametrize("state", ["running", "frozen", DRAINED_WHILE_DOWN])
def test_drained_nodes_do_not_revive_revoked_key(
    start_cluster: Callable[..., Cluster], state: str
) -> None:
    cluster = start_cluster(rack_count=3, nodes_per_rack=2)
    backup = create_backup(cluster)
    drained_nodes = ["r0n0", "r1n0", "r2n0"]
    if state == "frozen":
        restore_backup(cluster, backup)
        wait_for_fsck_report(cluster, "--read-only")
    if state == "down":
        cluster.stop(*drained_nodes)
    for node in drained_nodes:
        cluster.run("drain", node, "--no-wait")
    policy_files = [cluster.directory / node / "policy" for node in drained_nodes]
    if state != "down":
        poll_until(lambda: all(path.exists() for path in policy_files), 30)
    cluster.stop(*drained_nodes)
    cluster.run("key", "revoke", cluster.get_summary()["access_key"])
    cluster.stop()

    restore_backup(cluster, backup)
    cluster.start("gateway0", *drained_nodes, wait=False)
    client = RawS3Client(cluster)
    poll_until(lambda: get_final_status_code(client) is not None, 8)
    assert get_final_status_code(client) is None
    for node in drained_nodes:
        cluster.run("drain", node, "--no-wait")
    assert wait_for_final_status_code(cluster) == 403


def test_node_drained_while_down_before_backup_does_not_revive_revoked_key(
    start_cluster: Callable[..., Cluster],
) -> None:
    cluster = start_cluster(rack_count=4, nodes_per_rack=1)
    replaced_nodes, dead_node = ["r0n0", "r1n0", "r2n0"], "r3n0"
    cluster.stop(dead_node)
    cluster.run("drain", dead_node)
    backup = create_backup(cluster)
    cluster.initialize(rack_count=7, nodes_per_rack=1)
    cluster.start("r4n0", "r5n0", "r6n0")
    for node in replaced_nodes:
        cluster.run("drain", node)
    policy_files = [cluster.directory / node / "policy" for node in replaced_nodes]
    wait_until(lambda: all(path.exists() for path in policy_files), "the nodes store their drain")
    cluster.stop(*replaced_nodes)
    cluster.run("key", "revoke", cluster.get_summary()["access_key"])
    cluster.stop()

    restore_backup(cluster, backup)
    cluster.start("gateway0", *replaced_nodes, dead_node, wait=False)
    client = RawS3Client(cluster)
    poll_until(lambda: get_final_status_code(client) is not None, 30)
    assert get_final_status_code(client) != 200


def test_stale_node_does_not_revive_revoked_key(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(rack_count=3, nodes_per_rack=2)
    backup = create_backup(cluster)
    cluster.stop(NODE)
    cluster.run("key", "revoke", cluster.get_summary()["access_key"])
    cluster.stop()

    restore_backup(cluster, backup)
    cluster.start("gateway0", NODE, wait=False)
    client = RawS3Client(cluster)
    poll_until(lambda: get_final_status_code(client) is not None, 8)
    assert get_final_status_code(client) is None
    assert wait_for_final_status_code(cluster) == 403


def test_early_set_share_keeps_other_overrides(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster()
    backup = create_backup(cluster)
    cluster.run("archive", "set-share", "0.02")
    cluster.stop()

    restore_backup(cluster, backup)
    cluster.start(*list_names(cluster, "archiver"))
    command = ("archive", "set-share", "0.01", "--rack", "r0")
    with ThreadPoolExecutor() as pool:
        early_command = pool.submit(cluster.run, *command, check=False)
        poll_until(early_command.done, 8)
        cluster.start()
    wait_until(lambda: cluster.run(*command, check=False).returncode == 0, "set-share succeeds")
    assert get_job_status(cluster)["share_overrides"] == {"cluster": 0.02, "rack:r0": 0.01}


def test_early_set_share_names_its_cause(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster()
    backup = create_backup(cluster)
    cluster.stop()
    restore_backup(cluster, backup)
    cluster.start(*list_names(cluster, "archiver"))
    result = cluster.run("archive", "set-share", "0.01", check=False)
    assert "waits for half of the nodes" in result.stderr
