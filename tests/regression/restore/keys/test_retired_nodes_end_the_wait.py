"""Drained nodes alone must not end the wait for revocations, even if the backup has no others."""

from collections.abc import Callable

from regression.restore.keys.test_cancelled_drain_blocks_s3 import has_stored_drain
from regression.restore.keys.test_policy_recovery import get_final_status_code
from regression.restore.keys.test_stale_quorum_revives_key import (
    OBSERVATION_S,
    revoke_initial_key,
    with_control,
)
from support.backups import create_backup, restore_backup
from support.cluster import Cluster, wait_until
from support.polling import poll_until
from support.raw_s3 import RawS3Client

RETIRED_NODES = ("r0n0", "r1n0", "r2n0")


@with_control
def test_configuration_restored_with_backup(
    start_cluster: Callable[..., Cluster], has_trigger: bool
) -> None:
    """The trigger is a configuration of the backup's date. The control keeps the latest one."""
    cluster = start_cluster()
    backup = create_backup(cluster)
    old_configuration = cluster.config_path.read_text()
    cluster.initialize(rack_count=6, nodes_per_rack=1)
    cluster.start()
    for node in RETIRED_NODES:
        cluster.run("drain", node)
    wait_until(lambda: all(has_stored_drain(cluster, node) for node in RETIRED_NODES), "drains")
    cluster.stop(*RETIRED_NODES)
    revoke_initial_key(cluster)
    cluster.stop()
    if has_trigger:
        cluster.config_path.write_text(old_configuration)
    restore_backup(cluster, backup)
    cluster.start("gateway0", *RETIRED_NODES, wait=False)
    client = RawS3Client(cluster)
    poll_until(lambda: get_final_status_code(client) is not None, OBSERVATION_S)
    assert get_final_status_code(client) in (None, 403)
