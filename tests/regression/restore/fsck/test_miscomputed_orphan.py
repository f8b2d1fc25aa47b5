"""`fsck` decodes a lost block of a forgotten stripe although some orphans have wrong bytes."""

from collections.abc import Callable
from pathlib import Path

import pytest

from support.archival import BUCKET, run_job, upload_blocks
from support.backups import create_backup, wait_for_fsck_report
from support.cluster import Cluster
from support.objects import verify_objects
from support.restore import restore_metadata
from support.storage import list_stripes, wait_until_settled

BLOCK_SIZE = 70_000  # Too large to be packed.
# Of the first chunk of a piece file; see docs/on-disk-format.md.
CHECKSUM_OFFSET = 48 + 2
LAST_BYTE_OFFSET = 48 + 12 + 4095
# CRC32C is linear: inverting the lowest bit of the last byte inverts these bits of the checksum.
CHECKSUM_DIFFERENCE = (0xF26B8303).to_bytes(4, "little")


def miscompute_piece(path: Path) -> None:
    """Changes one bit of the payload, and keeps the chunk's checksum valid."""
    contents = bytearray(path.read_bytes())
    contents[LAST_BYTE_OFFSET] ^= 1
    for index, difference in enumerate(CHECKSUM_DIFFERENCE):
        contents[CHECKSUM_OFFSET + index] ^= difference
    path.write_bytes(contents)


def restore_with_wrong_orphans(
    cluster: Cluster, wrong_rows: list[int], wrong_data_count: int = 0
) -> dict[str, bytes]:
    """Forgets a stripe and loses one of its blocks. Returns the objects of the backup."""
    objects = upload_blocks(cluster, [BLOCK_SIZE] * 5)
    backup = create_backup(cluster)
    later_objects = upload_blocks(cluster, [BLOCK_SIZE] * 5, prefix="later-")
    run_job(cluster)
    wait_until_settled(cluster)
    (stripe,) = list_stripes(cluster)
    data, parities = stripe["pieces"][:10], stripe["pieces"][10:]
    later_pieces = [piece for piece in data if piece["key"] in later_objects]
    restore_metadata(cluster, backup)
    Path(next(piece for piece in data if piece["key"] in objects)["file"]).unlink()
    for piece in [parities[row] for row in wrong_rows] + later_pieces[:wrong_data_count]:
        miscompute_piece(Path(piece["file"]))
    cluster.start()
    return objects


@pytest.mark.parametrize("wrong_rows, wrong_data_count", [([0], 0), ([0, 1, 2], 0), ([], 1)])
def test_other_pieces_decode_the_block(
    create_cluster: Callable[..., Cluster], wrong_rows: list[int], wrong_data_count: int
) -> None:
    cluster = create_cluster()
    objects = restore_with_wrong_orphans(cluster, wrong_rows, wrong_data_count)
    report = wait_for_fsck_report(cluster)
    assert "failed_rebuild" not in report["problem_counts"], report["problems"]
    assert report["rebuilt_block_count"] == 1
    verify_objects(cluster.create_s3_client(), BUCKET, objects)
    assert not wait_for_fsck_report(cluster, "--force-unfreeze")["deletes_frozen"]


def test_freeze_stays_if_every_parity_is_wrong(create_cluster: Callable[..., Cluster]) -> None:
    cluster = create_cluster()
    restore_with_wrong_orphans(cluster, wrong_rows=[0, 1, 2, 3])
    report = wait_for_fsck_report(cluster, "--force-unfreeze")
    (failure,) = [entry for entry in report["problems"] if entry["kind"] == "failed_rebuild"]
    assert "the decoded block has crc32c=" in failure["detail"]
    assert report["rebuilt_block_count"] == 0 and report["deletes_frozen"]
