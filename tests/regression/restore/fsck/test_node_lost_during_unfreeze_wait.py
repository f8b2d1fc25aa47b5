"""One node that is lost while `fsck --force-unfreeze` waits for repair costs no object.

The backup's objects are archived before the restore, so each has one copy and a forgotten stripe.
Clients delete half of them while deletes are frozen.
"""

import subprocess
from collections import Counter
from collections.abc import Callable

from support.archival import BUCKET, get_share, run_job, upload_blocks
from support.backups import create_backup, restore_backup, wait_for_fsck_report
from support.cluster import DEFAULT_TIMEOUT_S, STRIPELINE, Cluster
from support.polling import poll_until
from support.readability import list_unreadable_keys
from support.s3 import delete_objects
from support.storage import list_blocks, list_piece_files, wait_until_settled


def find_sole_holder(cluster: Cluster) -> str:
    """Returns the node that has the only live copy of the most blocks."""
    counts: Counter[str] = Counter()
    for block in list_blocks(cluster):
        nodes = [copy["node"] for copy in block["copies"] if copy["state"] == "live"]
        counts.update(nodes if len(nodes) == 1 else [])
    return counts.most_common(1)[0][0]


def test_objects_survive_node_loss_during_unfreeze(start_cluster: Callable[..., Cluster]) -> None:
    settings = f"[archive]\nrepair_share = {get_share(300e3)}"  # Repair takes about 20 s.
    cluster = start_cluster(rack_count=5, nodes_per_rack=4, settings=settings)
    objects = upload_blocks(cluster, [70_000] * 200)
    backup = create_backup(cluster)
    run_job(cluster)
    wait_until_settled(cluster)
    restore_backup(cluster, backup)
    wait_for_fsck_report(cluster)
    deleted_keys = sorted(objects)[::2]
    delete_objects(cluster.create_s3_client(), BUCKET, deleted_keys)
    objects = {key: body for key, body in objects.items() if key not in deleted_keys}

    command = ["timeout", str(DEFAULT_TIMEOUT_S), str(STRIPELINE), "fsck", "--force-unfreeze"]
    with subprocess.Popen(
        command, env=cluster.get_environment(), stderr=subprocess.PIPE, text=True
    ) as fsck:
        # Lines of progress can come first.
        assert fsck.stderr and any(line.startswith("Waiting for repair") for line in fsck.stderr)
        lost_node = find_sole_holder(cluster)
        cluster.stop(lost_node)
        fsck.communicate()
    file_count = len(list_piece_files(cluster))
    poll_until(lambda: len(list_piece_files(cluster)) <= file_count - len(deleted_keys), 5)

    # docs/metadata.md says to run fsck again if a node is lost while deletes are frozen.
    wait_for_fsck_report(cluster)
    cluster.run("drain", "--no-wait", lost_node)
    wait_for_fsck_report(cluster, "--force-unfreeze")
    assert list_unreadable_keys(cluster, objects) == []
