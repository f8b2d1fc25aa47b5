"""A key whose revocation the metadata has lost is refused, whichever nodes run."""

import contextlib
import shutil
import subprocess
from collections.abc import Callable
from pathlib import Path

import pytest

from integration.test_stored_formats import start_fixture
from support.archival import BUCKET
from support.backups import create_backup, wait_until_unfrozen
from support.cluster import STRIPELINE, Cluster, wait_until
from support.metalog_cluster import VOTERS, MetalogCluster
from support.polling import poll_until
from support.power_loss import cut_power, mount_image, requires_loop_devices
from support.raw_s3 import NO_RESPONSE, RawS3Client
from support.restore import confirm_policy, force_recovery

RETIRED_NODES = ("r0n0", "r1n0", "r2n0")
OBSERVATION_S = 5  # Longer than a gateway caches a key.


def get_status_code(client: RawS3Client) -> int | None:
    """Returns None unless the gateway has judged the key or says that keys are suspended."""
    with contextlib.suppress(ConnectionError, TimeoutError):
        response = client.send_request("GET", "/", timeout_s=2)
        is_outage = response.status_code == 503 and b"metadata confirm" not in response.body
        return None if is_outage or response.status_code == NO_RESPONSE else response.status_code
    return None


def revoke_initial_key(cluster: Cluster) -> None:
    cluster.run("key", "revoke", cluster.get_summary()["access_key"])


def verify_key_is_refused(cluster: Cluster) -> None:
    """Checks the initial key during the suspension, and after the steps of docs/recovery.md."""
    client = RawS3Client(cluster)
    assert wait_until(lambda: get_status_code(client), "an answer") in (403, 503)
    assert not poll_until(lambda: get_status_code(client) == 200, OBSERVATION_S)
    assert cluster.run_json("status")["policy_suspended"]
    revoke_initial_key(cluster)
    new_client = RawS3Client(cluster, cluster.run_json("key", "create"))
    assert wait_until(lambda: get_status_code(new_client), "an answer") == 503
    confirm_policy(cluster)
    assert wait_until(lambda: get_status_code(client), "an answer") == 403
    assert wait_until(lambda: get_status_code(new_client), "an answer") == 200


def test_all_processes_keep_running(start_cluster: Callable[..., Cluster]) -> None:
    """Neither the nodes nor the end of the freeze end the suspension."""
    cluster = start_cluster()
    backup = create_backup(cluster)
    revoke_initial_key(cluster)
    wait_until(lambda: get_status_code(RawS3Client(cluster)) == 403, "the revocation")
    force_recovery(cluster, backup)
    wait_until_unfrozen(cluster)
    verify_key_is_refused(cluster)


def test_all_metadata_machines_are_lost(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster()
    valid_client = RawS3Client(cluster, cluster.run_json("key", "create"))
    valid_client.send_checked("PUT", f"/{BUCKET}/photo", b"pixels")
    backup = create_backup(cluster)
    revoke_initial_key(cluster)
    cluster.stop()
    shutil.rmtree(cluster.directory / "joined")
    force_recovery(cluster, backup)
    cluster.start()
    verify_key_is_refused(cluster)
    valid_client.send_checked("GET", f"/{BUCKET}/photo")


@pytest.mark.parametrize("are_down_during_drain", [False, True])
def test_only_drained_nodes_run(
    start_cluster: Callable[..., Cluster], are_down_during_drain: bool
) -> None:
    """The configuration is restored too, so nothing names the nodes that saw the revocation."""
    cluster = start_cluster()
    backup = create_backup(cluster)
    old_configuration = cluster.config_path.read_text()
    cluster.initialize(rack_count=6, nodes_per_rack=1)
    cluster.start()
    if are_down_during_drain:
        cluster.stop(*RETIRED_NODES)
    for node in RETIRED_NODES:
        cluster.run("drain", node, "--no-wait")
    cluster.stop(*RETIRED_NODES)
    revoke_initial_key(cluster)
    cluster.stop()
    cluster.config_path.write_text(old_configuration)
    force_recovery(cluster, backup)
    cluster.start("gateway0", *RETIRED_NODES, wait=False)
    verify_key_is_refused(cluster)


def test_replacement_node_is_killed_at_first_start(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster()
    backup = create_backup(cluster)
    revoke_initial_key(cluster)
    cluster.stop()
    force_recovery(cluster, backup)
    shutil.rmtree(cluster.directory / "r0n0")
    cluster.run("disk", "replace", "r0n0")
    command = [str(STRIPELINE), "node", "--config", str(cluster.config_path), "--name", "r0n0"]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
        try:
            assert process.stderr and any("is serving" in line for line in process.stderr)
        finally:
            process.kill()
    cluster.start("gateway0", "r0n0", wait=False)
    verify_key_is_refused(cluster)


def test_suspension_outlasts_drains_and_restarts(start_cluster: Callable[..., Cluster]) -> None:
    """They neither end the suspension, nor delay S3 after the confirmation."""
    cluster = start_cluster(rack_count=3, nodes_per_rack=2)
    backup = create_backup(cluster)
    revoke_initial_key(cluster)
    cluster.stop()
    force_recovery(cluster, backup)
    cluster.start("gateway0", *RETIRED_NODES, wait=False)
    for node in RETIRED_NODES:
        cluster.run("drain", node, "--no-wait")
    cluster.stop(*VOTERS, *RETIRED_NODES)
    cluster.start(*VOTERS, *RETIRED_NODES)
    for node in RETIRED_NODES:
        cluster.run("drain", node, "--cancel")
    verify_key_is_refused(cluster)


def test_second_restore_needs_its_own_confirmation(create_cluster: Callable[..., Cluster]) -> None:
    """The first backup is of version 0.1.0, and the second contains a confirmation."""
    cluster = start_fixture(create_cluster, "format-1-backup")
    force_recovery(cluster, cluster.directory / "backup")
    assert cluster.run_json("status")["policy_suspended"]
    confirm_policy(cluster)
    backup = create_backup(cluster, "confirmed")
    revoke_initial_key(cluster)
    cluster.stop()
    force_recovery(cluster, backup)
    cluster.start(wait=False)
    verify_key_is_refused(cluster)


def wait_for_later_mark(path: Path) -> None:
    for _ in range(2):
        contents = path.read_bytes()
        wait_until(lambda: path.read_bytes() != contents, "a later mark")


def test_voters_return_to_snapshots(start_cluster: Callable[..., Cluster]) -> None:
    """Only the mark of a node reveals the rollback, also after an earlier confirmation."""
    cluster = start_cluster()
    confirm_policy(cluster)
    disks = MetalogCluster(cluster)
    cluster.stop(*VOTERS)
    for name in VOTERS:
        disks.save_disk(name)
    cluster.start()
    revoke_initial_key(cluster)
    wait_for_later_mark(cluster.directory / "r0n0/history")
    cluster.stop()
    for name in VOTERS:
        disks.restore_disk(name)
    cluster.start(*VOTERS, "r0n0")
    cluster.start()
    verify_key_is_refused(cluster)


def test_late_node_does_not_suspend_confirmed_keys(start_cluster: Callable[..., Cluster]) -> None:
    """Its mark reveals a loss that the confirmation already covers."""
    cluster = start_cluster()
    backup = create_backup(cluster)
    cluster.stop(*VOTERS)  # A mark of the backup's own branch would begin no recovery.
    cluster.start(*VOTERS)
    cluster.run("key", "create")
    wait_for_later_mark(cluster.directory / "r0n0/history")
    cluster.stop()
    force_recovery(cluster, backup)
    confirm_policy(cluster)
    cluster.start()
    assert any("lacks acknowledged writes" in cluster.read_log(name) for name in VOTERS)
    assert wait_until(lambda: get_status_code(RawS3Client(cluster)), "an answer") == 200


def save_voter_disks(cluster: Cluster) -> Callable[[], None]:
    """Stops the voters, and returns a function that returns their disks to this state."""
    disks = MetalogCluster(cluster)
    cluster.stop(*VOTERS)
    for name in VOTERS:
        disks.save_disk(name)

    def restore_disks() -> None:
        for name in VOTERS:
            disks.restore_disk(name)

    return restore_disks


@requires_loop_devices
def test_every_node_loses_power(create_cluster: Callable[..., Cluster], tmp_path: Path) -> None:
    """Only the marks that `key revoke` has synced reveal the rollback."""
    image, disk = tmp_path / "disk.img", tmp_path / "disk"
    disk.mkdir()
    subprocess.run(["mkfs.ext4", "-q", image, "1G"], check=True)
    node_disks = {node: [disk / node] for node in RETIRED_NODES}
    with mount_image(image, disk), contextlib.ExitStack() as cleanup:
        for node in node_disks:
            (disk / node).mkdir()
        cluster = create_cluster(rack_count=3, nodes_per_rack=1, node_disks=node_disks)
        cleanup.callback(cluster.stop)
        RawS3Client(cluster).send_checked("PUT", f"/{BUCKET}")
        wait_until(lambda: len(list(disk.glob("*/history"))) == 3, "a mark on each node")
        subprocess.run(["sync", "--file-system", disk], check=True)
        restore_voter_disks = save_voter_disks(cluster)
        cluster.start()
        revoke_initial_key(cluster)
        cut_power(disk)
    restore_voter_disks()
    with mount_image(image, disk), contextlib.ExitStack() as cleanup:
        cleanup.callback(cluster.stop)
        cluster.start(*VOTERS, *node_disks)
        cluster.start()
        verify_key_is_refused(cluster)
    image.unlink()


@pytest.mark.xfail(strict=True, raises=PermissionError, reason="no node has shown its mark yet")
def test_gateway_starts_before_every_node(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster()
    restore_voter_disks = save_voter_disks(cluster)
    cluster.start()
    revoke_initial_key(cluster)
    cluster.stop()
    restore_voter_disks()
    cluster.start(*VOTERS, "gateway0", wait=False)
    client = RawS3Client(cluster)
    if wait_until(lambda: get_status_code(client), "an answer") not in (403, 503):
        raise PermissionError("the gateway has accepted the revoked key")
