"""`fsck` resumes, and ends a freeze after reading only what a restore can have affected."""

import itertools
import os
import subprocess
from pathlib import Path

from support import archival
from support.backups import create_backup, wait_for_fsck_report
from support.cluster import STRIPELINE, Cluster, wait_until
from support.compaction import delete_sample, wait_for_compaction
from support.meta_groups import generate_keys, get_id_group, restore_group
from support.monitoring import list_names
from support.objects import verify_objects
from support.restore import restore_metadata
from support.storage import flip_byte, list_blocks, list_stripes, run_fsck, wait_until_settled

BUCKET = archival.BUCKET
BLOCK_SIZE = 70_000  # Too large to be packed.
SETTINGS = '[maintenance]\nscrub_interval = "1000h"\ncompaction_interval = "1s"\n'


def list_copy_files(cluster: Cluster, node: str) -> list[str]:
    copies = [copy for block in list_blocks(cluster) for copy in block["copies"]]
    return [copy["file"] for copy in copies if copy["node"] == node]


def test_an_interrupted_run_resumes_with_its_findings(create_cluster) -> None:
    cluster = create_cluster(rack_count=4, nodes_per_rack=1, pack_objects=False, settings=SETTINGS)
    archival.upload_blocks(cluster, [1_000_000], prefix="large-")
    (large_block,) = list_blocks(cluster)
    archival.upload_blocks(cluster, [100] * 30)
    # At the rate below, only the node without the large block finishes.
    nodes = {f"r{rack}n0" for rack in range(4)}
    (node,) = nodes - {copy["node"] for copy in large_block["copies"]}
    earlier_file, later_file, *_ = list_copy_files(cluster, node)
    flip_byte(earlier_file, 100)
    command = [str(STRIPELINE), "fsck", "--read-only", "--rate", "5KiB/s"]
    with subprocess.Popen(command, env=cluster.get_environment(), stderr=subprocess.PIPE) as fsck:
        assert fsck.stderr
        # The progress is stored as often as it is printed.
        progress_lines = (line for line in fsck.stderr if line.startswith(b"Checking"))
        line_count = len(list(itertools.islice(progress_lines, 2)))
        fsck.kill()
    assert line_count == 2

    flip_byte(later_file, 100)
    resumed = run_fsck(cluster, "--read-only", "--resume")
    assert resumed["resumed"] and resumed["problem_counts"] == {"corrupt_copy": 1}
    assert Path(earlier_file).name in resumed["problems"][0]["detail"]
    repeated = run_fsck(cluster, "--read-only", "--resume")
    assert not repeated["resumed"] and repeated["problem_counts"] == {"corrupt_copy": 2}
    for name in ("verified_bytes", "copy_count", "block_count", "object_count"):
        assert resumed[name] == repeated[name], name


def test_nothing_is_read_if_nothing_has_changed_since_the_backup(create_cluster) -> None:
    cluster = create_cluster(settings=SETTINGS)
    archival.upload_blocks(cluster, [BLOCK_SIZE] * 25)
    archival.run_job(cluster)
    wait_until_settled(cluster)
    restore_metadata(cluster, create_backup(cluster))
    cluster.start()
    assert wait_for_fsck_report(cluster, "--quick")["deletes_frozen"]
    report = run_fsck(cluster, "--changes")
    assert report["ok"] and not report["deletes_frozen"]
    assert (report["copy_count"], report["verified_bytes"]) == (2 * 14 + 5 * 3, 0)


def test_a_corrupt_last_replica_is_rebuilt_before_the_freeze_ends(create_cluster) -> None:
    cluster = create_cluster(settings=SETTINGS)
    objects = archival.upload_blocks(cluster, [BLOCK_SIZE] * 10)
    unchanged = archival.upload_blocks(cluster, [BLOCK_SIZE] * 40, bucket="unchanged")
    backup = create_backup(cluster)
    archival.run_job(cluster, "--bucket", BUCKET)
    wait_until_settled(cluster)
    (stripe,) = list_stripes(cluster)
    restore_metadata(cluster, backup)
    flip_byte(stripe["pieces"][0]["file"], 5000)
    # Without an archiver, only fsck can notice the corruption.
    processes = cluster.list_processes()
    cluster.start(*(process["name"] for process in processes if process["role"] != "archiver"))
    report = wait_for_fsck_report(cluster, "--changes")
    assert report["problem_counts"]["corrupt_copy"] == 1 and report["rebuilt_block_count"] == 1
    assert report["deletes_frozen"] and report["verified_bytes"] <= 14 * BLOCK_SIZE

    cluster.start()
    assert not run_fsck(cluster, "--changes", "--force-unfreeze")["deletes_frozen"]
    cluster.stop("r0n0", "r1n0")
    verify_objects(cluster.create_s3_client(), BUCKET, objects)
    verify_objects(cluster.create_s3_client(), "unchanged", unchanged)


def test_blocks_that_were_compacted_since_the_backup_are_replaced(create_cluster) -> None:
    cluster = create_cluster(settings=SETTINGS)
    objects = archival.upload_blocks(cluster, [3000] * 600)
    archival.run_job(cluster)
    backup = create_backup(cluster)
    delete_sample(cluster, BUCKET, objects, 0.5)
    wait_for_compaction(cluster)
    wait_until_settled(cluster)
    restore_metadata(cluster, backup)
    cluster.start()
    report = wait_for_fsck_report(cluster, "--changes", "--force-unfreeze")
    assert report["adopted_copy_count"] > 0 and not report["deletes_frozen"], report
    verify_objects(cluster.create_s3_client(), BUCKET, objects)


def test_the_freeze_stays_while_lost_blocks_may_be_on_drained_nodes(create_cluster) -> None:
    cluster = create_cluster(rack_count=6, nodes_per_rack=1)
    objects = archival.upload_blocks(cluster, [BLOCK_SIZE] * 10)
    first_nodes, second_nodes = ("r0n0", "r1n0", "r2n0"), ("r3n0", "r4n0", "r5n0")
    for name in first_nodes:
        cluster.run("drain", name)
    backup = create_backup(cluster)
    for name in first_nodes:
        cluster.run("drain", name, "--cancel")
    for name in second_nodes:
        cluster.run("drain", name)

    restore_metadata(cluster, backup)
    cluster.start("archiver0", *second_nodes)
    report = run_fsck(cluster, "--changes", "--force-unfreeze")
    assert report["problem_counts"]["unreadable_block"] == len(objects)
    assert report["deletes_frozen"] and "r0n0" in report["problems"][-1]["detail"]
    cluster.start()
    assert not run_fsck(cluster, "--changes", "--force-unfreeze")["deletes_frozen"]
    verify_objects(cluster.create_s3_client(), BUCKET, objects)


def test_only_the_restored_group_is_read(create_cluster) -> None:
    cluster = create_cluster(meta_group_count=2, pack_objects=False, settings=SETTINGS)
    s3 = cluster.create_s3_client()
    s3.create_bucket(Bucket=BUCKET)
    objects = {}
    for group in (0, 1):
        for key in itertools.islice(generate_keys(BUCKET, "key", group, 2), 10):
            objects[key] = os.urandom(BLOCK_SIZE)
            s3.put_object(Bucket=BUCKET, Key=key, Body=objects[key])
    backup = create_backup(cluster)
    archival.run_job(cluster)
    wait_until_settled(cluster)
    (stripe,) = [stripe for stripe in list_stripes(cluster) if get_id_group(stripe["id"]) == 1]
    cluster.stop(*list_names(cluster, "archiver"))
    restore_group(cluster, 1, backup)
    wait_until(lambda: cluster.run_json("status")["deletes_frozen"], "the freeze")
    Path(stripe["pieces"][0]["file"]).unlink()
    report = wait_for_fsck_report(cluster, "--changes")
    assert report["rebuilt_block_count"] == 1 and report["deletes_frozen"], report
    assert report["problem_counts"]["orphan_file"] == 4
    assert report["verified_bytes"] <= 10 * BLOCK_SIZE

    cluster.start()
    assert not run_fsck(cluster, "--changes", "--force-unfreeze")["deletes_frozen"]
    cluster.stop("r0n0", "r1n0")
    verify_objects(s3, BUCKET, objects)
