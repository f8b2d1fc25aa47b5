"""A node compares digests with the metadata, and lists only the copies whose prefixes differ."""

import os
import re
import shutil

from support import archival
from support.cluster import Cluster, list_group_voters, wait_until
from support.disks import restart_and_reconcile
from support.meta_groups import generate_keys, get_id_group
from support.monitoring import list_names
from support.objects import verify_objects
from support.storage import list_blocks, list_piece_files, run_fsck, wait_until_settled

NODE = "r0n0"
SETTINGS = '[maintenance]\nscrub_interval = "1000h"'


def count_files_with_prefixes(cluster: Cluster, prefixes: set[str]) -> int:
    return sum(path.name[:2] in prefixes for path in list_piece_files(cluster, NODE))


def test_a_restart_lists_no_copy_of_an_archived_cluster(create_cluster) -> None:
    cluster = create_cluster(settings=SETTINGS)
    archival.upload_mixed_blocks(cluster, 40)
    archival.run_job(cluster)
    wait_until_settled(cluster)
    # The gateway's writes, which have copies without files, then end.
    cluster.stop(*list_names(cluster, "gateway"))
    assert not any(block["open"] for block in list_blocks(cluster))
    passes = restart_and_reconcile(cluster, *list_names(cluster, "node"))
    assert sum(counts["piece_count"] for counts in passes) == 4 * 14
    assert sum(counts["listed_count"] for counts in passes) == 0


def test_a_missing_a_short_and_an_unknown_file_are_found(create_cluster) -> None:
    cluster = create_cluster(rack_count=3, nodes_per_rack=1, pack_objects=False, settings=SETTINGS)
    objects = archival.upload_blocks(cluster, [10_000] * 100)
    cluster.stop(NODE, *list_names(cluster, "archiver"), *list_names(cluster, "gateway"))
    missing, short, original = list_piece_files(cluster, NODE)[:3]
    unknown = original.with_name(original.name[:2] + "0" * 30)
    changed_prefixes = {path.name[:2] for path in (missing, short, unknown)}
    file_count = count_files_with_prefixes(cluster, changed_prefixes)
    missing.unlink()
    os.truncate(short, short.stat().st_size - 1)
    shutil.copy(original, unknown)

    (counts,) = restart_and_reconcile(cluster, NODE)
    assert (counts["missing_count"], counts["unknown_count"]) == (2, 1)
    # The index may also have pending copies of the stopped gateway.
    assert file_count <= counts["listed_count"] < 50
    cluster.start()
    wait_until_settled(cluster)
    cluster.stop("r1n0", "r2n0")
    verify_objects(cluster.create_s3_client(), archival.BUCKET, objects)


def test_a_group_that_is_down_delays_only_its_own_reconcile(create_cluster) -> None:
    cluster = create_cluster(
        rack_count=3, nodes_per_rack=1, meta_group_count=3, pack_objects=False, settings=SETTINGS
    )
    objects = archival.upload_blocks(cluster, [10_000] * 30)
    files = {get_id_group(path.name): path for path in list_piece_files(cluster, NODE)}
    assert len(files) == 3
    cluster.stop(NODE, *list_names(cluster, "archiver"), *list_group_voters(1))
    for path in files.values():
        path.unlink()
    log_length = len(cluster.read_log(NODE))

    def list_reports() -> set[tuple[str, ...]]:
        pattern = r"missing_count=(\d+) unknown_count=(\d+) .* group_id=(\d+)"
        return set(re.findall(pattern, cluster.read_log(NODE)[log_length:]))

    cluster.start(NODE)
    wait_until(lambda: list_reports() >= {("1", "0", "0"), ("1", "0", "2")}, "two reconciles")
    s3 = cluster.create_s3_client()
    key = next(generate_keys(archival.BUCKET, "later", 2, 3))
    # It needs all three nodes.
    s3.put_object(Bucket=archival.BUCKET, Key=key, Body=b"body")

    cluster.start()
    wait_until(lambda: ("1", "0", "1") in list_reports(), "the last reconcile")
    wait_until(lambda: run_fsck(cluster)["ok"], "repair")
    cluster.stop("r1n0", "r2n0")
    verify_objects(s3, archival.BUCKET, objects | {key: b"body"})
