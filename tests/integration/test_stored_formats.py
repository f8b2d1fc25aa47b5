"""Clusters that released versions wrote must open whole in this one.

To add a fixture after a format change, from the repository's root:

    PYTHONPATH=tests /usr/bin/python3 tests/integration/test_stored_formats.py NAME

STRIPELINE_BINARY_DIRECTORY selects the version that writes it. Commit 683996b wrote format-1 and
format-1-backup. Only the latter has a metadata backup.
"""

import subprocess
import sys
import tempfile
from pathlib import Path

import pytest

from support import archival
from support.cluster import Cluster, wait_until
from support.compaction import delete_sample, get_rewritten_bytes, wait_for_compaction
from support.delivery import get_usage
from support.disks import restart_and_reconcile
from support.metalog_cluster import VOTERS, MetalogCluster
from support.monitoring import list_names
from support.objects import verify_objects
from support.restore import restore_metadata
from support.s3 import delete_objects
from support.storage import (
    flip_byte,
    get_space,
    list_piece_files,
    list_stripes,
    run_fsck,
    wait_until_settled,
)
from support.stored_clusters import extract_archive, generate_contents, write_archive

FIXTURE_NAMES = ["format-1", "format-2", "format-2-manifests", "format-3"]
GROUPS_FIXTURE_NAME = "format-3-groups"
TOPOLOGY = {
    "rack_count": 5,
    "nodes_per_rack": 4,
    "settings": '[cluster]\nmax_block_size = "8KiB"\n[maintenance]\ncompaction_interval = "200ms"',
}
METADATA = {"origin": "fixture"}

ARCHIVED = {f"cold/{index}": generate_contents(f"c{index}", 5000 + index) for index in range(20)}
DELETED_KEY = "cold/7"
REPLICATED = {
    "empty": b"",
    "naïve key+%": generate_contents("n", 1),
    "multi-block": generate_contents("m", 20_000),
} | {f"hot/{index}": generate_contents(f"h{index}", 3000 + index) for index in range(60)}
# These are archived. Then all but every fourth are deleted, so that compaction moves the rest.
SPARSE = {f"sparse/{index}": generate_contents(f"s{index}", 2000 + index) for index in range(80)}
COMPACTED = dict(list(SPARSE.items())[::4])
EXPECTED = {
    key: body for key, body in (ARCHIVED | REPLICATED | COMPACTED).items() if key != DELETED_KEY
}
PART = generate_contents("p", 100)


def write_compacted_objects(cluster: Cluster) -> None:
    s3 = cluster.create_s3_client()
    for key, body in SPARSE.items():
        s3.put_object(Bucket="fixture", Key=key, Body=body)
    assert archival.run_job(cluster)["archived_blocks"] > 0
    delete_objects(s3, "fixture", SPARSE.keys() - COMPACTED.keys())
    wait_until(lambda: get_space(cluster)["deleted_archived_bytes"] == 0, "compaction")
    wait_until_settled(cluster)


def count_meta_groups(fixture_name: str) -> int:
    return 2 if fixture_name == GROUPS_FIXTURE_NAME else 1


def write_fixture(name: str) -> None:
    with tempfile.TemporaryDirectory() as directory:
        cluster = Cluster(Path(directory), meta_group_count=count_meta_groups(name), **TOPOLOGY)
        try:
            cluster.start()
            s3 = cluster.create_s3_client()
            s3.create_bucket(Bucket="fixture")
            write_compacted_objects(cluster)
            for key, body in (ARCHIVED | REPLICATED).items():
                s3.put_object(Bucket="fixture", Key=key, Body=body, Metadata=METADATA)
            cluster.run("metadata", "backup", "--output", cluster.directory / "backup")
            cluster.run("archive", "run", "--older-than=0s", "--bucket=fixture", "--prefix=cold/")
            if name == GROUPS_FIXTURE_NAME:  # No group has ten blocks with that prefix.
                cluster.run("archive", "run", "--older-than=0s")
            s3.delete_object(Bucket="fixture", Key=DELETED_KEY)
            upload = {"Bucket": "fixture", "Key": "unfinished"}
            upload_id = s3.create_multipart_upload(**upload)["UploadId"]
            s3.upload_part(**upload, UploadId=upload_id, PartNumber=1, Body=PART)
        finally:
            cluster.stop()
        write_archive(cluster, name, "backup")


def extract_fixture(create_cluster, name: str, maintenance_settings: str = "") -> Cluster:
    settings = f"{TOPOLOGY['settings']}\n{maintenance_settings}"
    topology = TOPOLOGY | {"settings": settings, "meta_group_count": count_meta_groups(name)}
    cluster: Cluster = create_cluster(start=False, **topology)
    extract_archive(cluster, name)
    return cluster


def start_fixture(create_cluster, name: str, maintenance_settings: str = "") -> Cluster:
    cluster = extract_fixture(create_cluster, name, maintenance_settings)
    cluster.start()
    return cluster


@pytest.fixture(params=FIXTURE_NAMES)
def cluster(create_cluster, request: pytest.FixtureRequest) -> Cluster:
    return start_fixture(create_cluster, request.param)


@pytest.mark.parametrize("cluster", [*FIXTURE_NAMES, GROUPS_FIXTURE_NAME], indirect=True)
def test_released_cluster_opens_whole(cluster: Cluster, s3) -> None:
    listed_keys = [entry["Key"] for entry in s3.list_objects_v2(Bucket="fixture")["Contents"]]
    assert listed_keys == sorted(EXPECTED)
    verify_objects(s3, "fixture", EXPECTED)
    assert s3.head_object(Bucket="fixture", Key="cold/0")["Metadata"] == METADATA
    cluster.run("fsck")
    wait_until(lambda: get_usage(cluster, "fixture")["complete"], "the count of the objects")
    usage = get_usage(cluster, "fixture")
    assert (usage["objects"], usage["bytes"]) == (len(EXPECTED), sum(map(len, EXPECTED.values())))

    upload = {"Bucket": "fixture", "Key": "unfinished"}
    upload["UploadId"] = s3.list_multipart_uploads(Bucket="fixture")["Uploads"][0]["UploadId"]
    parts = [{"PartNumber": 1, "ETag": s3.list_parts(**upload)["Parts"][0]["ETag"]}]
    s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts})
    verify_objects(s3, "fixture", {"unfinished": PART})

    stripes = list_stripes(cluster)
    assert len(stripes) >= 2
    cluster.stop(*(piece["node"] for piece in stripes[0]["pieces"][:4]))
    verify_objects(s3, "fixture", {key: EXPECTED[key] for key in ARCHIVED if key in EXPECTED})


def test_the_last_release_splits_into_groups(create_cluster) -> None:
    cluster = start_fixture(create_cluster, "format-2-manifests")
    wait_until(lambda: cluster.run_json("status")["cluster_version"] == 3, "the upgrade")
    files = set(list_piece_files(cluster))
    cluster.run("cluster", "up", "--dir", cluster.directory, "--meta-groups", 2)
    groups = cluster.run_json("metadata", "rebalance")["metadata_groups"]
    assert sum(group["object_count"] for group in groups) == len(EXPECTED)
    assert all(group["object_count"] > len(EXPECTED) / 4 for group in groups)
    assert set(list_piece_files(cluster)) <= files
    test_released_cluster_opens_whole(cluster, cluster.create_s3_client())


def test_released_data_is_repaired_archived_and_compacted(cluster: Cluster, s3) -> None:
    for path in list_piece_files(cluster, "r0n*"):
        flip_byte(path, path.stat().st_size // 2)
    assert run_fsck(cluster)["problem_counts"]["corrupt_copy"] > 0
    wait_until(lambda: run_fsck(cluster)["ok"], "repair")

    block_count = get_space(cluster)["replicated_block_count"]
    assert archival.run_job(cluster)["archived_blocks"] == block_count // 10 * 10 >= 20
    wait_until_settled(cluster)

    stored_bytes = get_space(cluster)["live_copy_bytes"]
    objects = dict(EXPECTED)
    delete_sample(cluster, "fixture", objects, 0.5)
    wait_for_compaction(cluster)
    assert get_rewritten_bytes(cluster) > 0
    assert get_space(cluster)["live_copy_bytes"] < 0.8 * stored_bytes
    cluster.run("fsck")
    cluster.stop("r1n0", "r1n1", "r1n2", "r1n3")
    verify_objects(s3, "fixture", objects)


def test_released_copies_get_their_digests(create_cluster) -> None:
    cluster = start_fixture(create_cluster, "format-2-manifests")
    wait_until_settled(cluster)
    nodes = list_names(cluster, "node")

    def are_few_copies_listed() -> bool:
        passes = restart_and_reconcile(cluster, *nodes)
        assert not any(counts["missing_count"] for counts in passes)
        # Only the files of open blocks differ.
        return 10 * sum(counts["listed_count"] for counts in passes) < len(
            list_piece_files(cluster)
        )

    wait_until(are_few_copies_listed, "the migration of the digests")


def test_voter_of_an_earlier_release_with_another_state_stops(create_cluster) -> None:
    damaged, *intact = VOTERS
    with MetalogCluster(extract_fixture(create_cluster, "format-2")) as metas:
        # The load bypasses the log, as does a gap whose entries have been trimmed.
        subprocess.run([*metas.get_command(damaged), "load", "--records=10"], check=True)
        metas.start(*VOTERS, wait=False)
        assert wait_until(metas.processes[damaged].poll, "the damaged voter stops") > 0
        assert "the state differs from that of three voters" in metas.cluster.read_log(damaged)
        wait_until(
            lambda: all(metas.get_metric(name, "state_verified") for name in intact), "verification"
        )
        metas.start(damaged, wait=False)
        assert wait_until(metas.processes[damaged].poll, "it stops again") > 0
        assert "DAMAGED" in metas.cluster.read_log(damaged)

        # The result is stored with the next entry: a voter that runs alone still has it.
        metas.put("later", *intact)
        assert metas.has_key(intact[0], "later")
        metas.kill()
        metas.start(intact[0], wait=False)
        wait_until(lambda: metas.get_metric(intact[0], "state_verified"), "the stored result")


def read_manifest_files(cluster: Cluster) -> dict[Path, bytes]:
    return {path: path.read_bytes() for path in cluster.directory.glob("*/manifests/*")}


def test_backup_from_before_stripes_of_format_1_survives_two_lost_nodes(create_cluster) -> None:
    cluster = start_fixture(create_cluster, "format-1-backup", 'repair_delay = "2s"')
    stripes = list_stripes(cluster)
    cluster.run("fsck")
    assert len(read_manifest_files(cluster)) == 4 * len(stripes)
    wait_until_settled(cluster)
    # These hold the only files of two blocks that the backup has as replicated.
    stripe = max(stripes, key=lambda stripe: stripe["pieces"][-1]["length"])
    dead_nodes = [piece["node"] for piece in stripe["pieces"][:2]]

    restore_metadata(cluster, cluster.directory / "backup")
    names = [process["name"] for process in cluster.list_processes()]
    cluster.start(*(name for name in names if name not in dead_nodes))
    assert run_fsck(cluster)["rebuilt_block_count"] >= 2
    for name in dead_nodes:
        cluster.run("drain", name, "--no-wait")
    assert not run_fsck(cluster, "--force-unfreeze")["deletes_frozen"]
    verify_objects(cluster.create_s3_client(), "fixture", EXPECTED)


def test_scrub_writes_and_repairs_manifest_files_and_deletes_remove_them(create_cluster) -> None:
    cluster = start_fixture(create_cluster, "format-1", 'scrub_interval = "1s"')
    parity_count = 4 * len(list_stripes(cluster))
    wait_until(
        lambda: sum(map(bool, read_manifest_files(cluster).values())) == parity_count, "the scrub"
    )
    expected = read_manifest_files(cluster)
    flipped, emptied, swapped, *_, last = expected
    flip_byte(flipped, 100)
    emptied.write_bytes(b"")
    swapped.write_bytes(expected[last])
    wait_until(lambda: read_manifest_files(cluster) == expected, "the files to be written again")

    delete_objects(cluster.create_s3_client(), "fixture", EXPECTED)
    wait_until(lambda: not any(cluster.directory.glob("*/manifests/*")), "their deletion")


if __name__ == "__main__":
    write_fixture(sys.argv[1])
