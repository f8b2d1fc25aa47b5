"""After a restore, `fsck` adopts compacted files despite stale replicas and drained holders."""

from collections import Counter
from collections.abc import Callable

from support.archival import BUCKET, run_job, upload_blocks
from support.backups import create_backup, wait_for_fsck_report
from support.cluster import Cluster, wait_until
from support.compaction import delete_sample, wait_for_compaction
from support.objects import verify_objects
from support.restore import restore_metadata
from support.s3 import delete_objects
from support.storage import list_blocks, wait_until_evacuated

SETTINGS = '[maintenance]\ncompaction_interval = "1s"\nrepair_delay = "2s"\n'
BACKUP_NODES, LATER_NODES = ("r0n0", "r1n0", "r2n0"), ("r3n0", "r4n0", "r5n0")


def wait_until_readable(cluster: Cluster) -> None:
    wait_until(
        lambda: "unreadable_object" not in wait_for_fsck_report(cluster)["problem_counts"],
        "fsck has the compacted files adopted",
        60,
    )


def test_tombstoned_replica_prevents_no_replacement(create_cluster: Callable[..., Cluster]) -> None:
    cluster = create_cluster(settings=SETTINGS, nodes_per_rack=3)
    objects = upload_blocks(cluster, [3000] * 600)
    holders = Counter(copy["node"] for block in list_blocks(cluster) for copy in block["copies"])
    ((stale_node, _),) = holders.most_common(1)
    cluster.stop(stale_node)
    wait_until_evacuated(cluster, {stale_node})
    run_job(cluster)
    backup = create_backup(cluster)
    deleted = delete_sample(cluster, BUCKET, objects, 0.4)
    wait_for_compaction(cluster, waits_for_deletes=False)

    restore_metadata(cluster, backup)
    cluster.start()
    wait_for_fsck_report(cluster)
    delete_objects(cluster.create_s3_client(), BUCKET, deleted)
    wait_until_readable(cluster)
    verify_objects(cluster.create_s3_client(), BUCKET, objects)


def test_holders_that_were_declared_lost_return(create_cluster: Callable[..., Cluster]) -> None:
    cluster = create_cluster(settings=SETTINGS, rack_count=6, nodes_per_rack=1)

    def evacuate_nodes(names: tuple[str, ...]) -> None:
        for arguments in ([], ["--cancel"]):
            for name in names:
                cluster.run("drain", name, *arguments)

    objects = upload_blocks(cluster, [3000] * 200)
    evacuate_nodes(LATER_NODES)
    backup = create_backup(cluster)
    for name in BACKUP_NODES:
        cluster.run("drain", name)
    deleted = delete_sample(cluster, BUCKET, objects, 0.5)
    wait_for_compaction(cluster)
    for name in BACKUP_NODES:
        cluster.run("drain", name, "--cancel")
    # The nodes have then stored that they are active.
    wait_for_compaction(cluster)

    restore_metadata(cluster, backup)
    cluster.start("gateway0", "archiver0", *BACKUP_NODES)
    for name in LATER_NODES:
        cluster.run("drain", name, "--no-wait")
    delete_objects(cluster.create_s3_client(), BUCKET, deleted)
    wait_until(
        lambda: not wait_for_fsck_report(cluster, "--force-unfreeze")["deletes_frozen"],
        "the end of the freeze",
    )
    cluster.start()
    # A file that was not compacted is adopted at once, which resumes the drain.
    wait_until(
        lambda: all(
            "reconciled" in cluster.read_log(name).rpartition("starting:")[2]
            for name in LATER_NODES
        ),
        "the nodes offer their files",
    )
    for name in LATER_NODES:
        cluster.run("drain", name)
    wait_until_readable(cluster)
    verify_objects(cluster.create_s3_client(), BUCKET, objects)
