"""A share that was lowered after a backup is not exceeded after the restore."""

from collections.abc import Callable

from support.archival import BLOCK_SIZE, get_job_status, upload_blocks
from support.backups import create_backup
from support.cluster import Cluster, wait_until
from support.polling import poll_until
from support.restore import confirm_policy, force_recovery
from support.storage import list_piece_files, list_stripes

OBSERVATION_S = 5


def test_no_stripe_starts_until_the_confirmation(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(rack_count=5, nodes_per_rack=4)
    upload_blocks(cluster, [BLOCK_SIZE] * 10)
    cluster.run("archive", "set-share", "0.03", "--rack", "r0")
    backup = create_backup(cluster)
    cluster.run("archive", "set-share", "0.02")
    cluster.stop()
    force_recovery(cluster, backup)
    cluster.start()

    files = set(list_piece_files(cluster))
    cluster.run("archive", "run", "--older-than", "0s", "--detach")
    wait_until(lambda: "metadata confirm" in get_job_status(cluster)["stall_cause"], "the cause")
    assert not poll_until(lambda: set(list_piece_files(cluster)) - files, OBSERVATION_S)
    cluster.run("archive", "set-share", "0.02")
    confirm_policy(cluster)
    assert get_job_status(cluster)["share_overrides"] == {"cluster": 0.02, "rack:r0": 0.03}
    wait_until(lambda: list_stripes(cluster), "a stripe")
