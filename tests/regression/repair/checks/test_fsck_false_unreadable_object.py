"""fsck does not call an object unreadable whose copies have recovered from a transient fault."""

import pytest

from support import archival
from support.objects import verify_objects
from support.storage import flip_byte, list_piece_files, run_fsck, wait_until_settled


@pytest.mark.parametrize("unit", ["block", "stripe"])
def test_damaged_copies_that_are_intact_count_as_readable(create_cluster, unit: str) -> None:
    cluster = create_cluster(rack_count=4, nodes_per_rack=4, pack_objects=False)
    objects = archival.upload_blocks(cluster, [20_000] * 10)
    if unit == "stripe":
        archival.run_job(cluster)
    wait_until_settled(cluster)
    # Repair would verify the copies before the second fsck.
    cluster.stop(*(archiver["name"] for archiver in cluster.list_processes("archiver")))
    contents = {path: path.read_bytes() for path in list_piece_files(cluster)}
    for path in contents:
        flip_byte(path)
    assert run_fsck(cluster)["problem_counts"]["unreadable_object"] == len(objects)

    for path, original in contents.items():
        path.write_bytes(original)
    verify_objects(cluster.create_s3_client(), archival.BUCKET, objects)
    assert set(run_fsck(cluster)["problem_counts"]) == {f"degraded_{unit}"}
