"""Three-rack placement while racks are down."""

from collections import Counter
from pathlib import Path

import pytest
from botocore.exceptions import ClientError

from support.cluster import Cluster, wait_until
from support.monitoring import find_metric
from support.objects import upload_objects, verify_objects
from support.status_page import get_leader
from support.storage import get_space, list_blocks, list_piece_files, run_fsck, wait_until_settled

BUCKET = "media"
ARCHIVERS = ("archiver0", "archiver1")
# An upload that meets a stopped node can leave a hole, whose compaction would replace files.
FAST_REPAIR = """[maintenance]
repair_delay = "1s"
scrub_interval = "1000h"
compaction_interval = "1000h"
"""


def list_rack_nodes(*racks: str) -> list[str]:
    return [f"{rack}n{index}" for rack in racks for index in range(3)]


def count_copies_by_rack(cluster: Cluster) -> list[Counter[str]]:
    return [Counter(copy["node"][:2] for copy in block["copies"]) for block in list_blocks(cluster)]


def wait_for_replica_in_each_rack(cluster: Cluster) -> None:
    wait_until(
        lambda: all(
            racks == Counter(["r0", "r1", "r2"]) for racks in count_copies_by_rack(cluster)
        ),
        "one replica in each rack",
    )


def wait_until_spread(cluster: Cluster, objects: dict[str, bytes]) -> None:
    wait_for_replica_in_each_rack(cluster)
    wait_until_settled(cluster)
    assert get_space(cluster)["two_in_rack_block_count"] == 0
    assert run_fsck(cluster, "--read-only")["problems"] == []
    verify_objects(cluster.create_s3_client(), BUCKET, objects)


def test_blocks_written_to_two_racks_are_reported_and_moved(create_cluster) -> None:
    cluster = create_cluster(rack_count=3, nodes_per_rack=3, settings=FAST_REPAIR)
    s3 = cluster.create_s3_client()
    s3.create_bucket(Bucket=BUCKET)
    cluster.stop(*list_rack_nodes("r2"))
    objects = upload_objects(s3, BUCKET, [50_000] * 10)
    block_count = len(list_blocks(cluster))
    wait_until(
        lambda: (cluster.run_json("status")["redundancy"] or {}).get("misplaced_blocks")
        == block_count,
        "status to count the blocks",
    )
    assert run_fsck(cluster)["problem_counts"]["misplaced_block"] == block_count
    cluster.start()
    wait_until_spread(cluster, objects)


def count_copy_steps(cluster: Cluster) -> int:
    return sum(cluster.read_log(name).count("step=copy") for name in ARCHIVERS)


def stop_two_racks(cluster: Cluster) -> None:
    """Stops r1 and r2, and checks that r0 gets neither a new block nor a third copy."""
    cluster.stop(*list_rack_nodes("r1", "r2"))
    with pytest.raises(ClientError):
        cluster.create_s3_client().put_object(Bucket=BUCKET, Key="refused", Body=b"x" * 50_000)
    wait_until(
        lambda: all(racks == Counter(r0=2, r1=1, r2=1) for racks in count_copies_by_rack(cluster)),
        "a second copy in the remaining rack",
    )
    wait_until(
        lambda: "at most 2 in one rack" in "".join(map(cluster.read_log, ARCHIVERS)),
        "the refused third copy",
    )


@pytest.mark.parametrize("has_leader", [False, True])
def test_one_rack_never_holds_all_replicas_and_racks_return_at_once(
    create_cluster, has_leader: bool
) -> None:
    cluster = create_cluster(rack_count=3, nodes_per_rack=3, settings=FAST_REPAIR)
    s3 = cluster.create_s3_client()
    s3.create_bucket(Bucket=BUCKET)
    objects = upload_objects(s3, BUCKET, [50_000] * 10)
    expected_files = set(list_piece_files(cluster, "r[12]n*"))
    stop_two_racks(cluster)
    if not has_leader:
        cluster.stop(*ARCHIVERS)
        cluster.start(*list_rack_nodes("r1", "r2"))
    earlier_copy_count = count_copy_steps(cluster)
    cluster.start()
    wait_until_spread(cluster, objects)
    files = set(list_piece_files(cluster, "r[12]n*"))
    # A leader rightly copies to the first nodes that return, if the holders take longer.
    copy_count = count_copy_steps(cluster) - earlier_copy_count if has_leader else 0
    assert len(files) == len(expected_files) and len(expected_files - files) <= copy_count


def test_returning_copies_stay_under_a_running_leader(create_cluster) -> None:
    """Each rack's holder returns before its other nodes, so no copy is ever justified."""
    cluster = create_cluster(rack_count=3, nodes_per_rack=3, settings=FAST_REPAIR)
    s3 = cluster.create_s3_client()
    s3.create_bucket(Bucket=BUCKET)
    cluster.stop("r1n1", "r1n2", "r2n1", "r2n2")
    objects = upload_objects(s3, BUCKET, [50_000] * 10)
    wait_for_replica_in_each_rack(cluster)
    copies = [copy for block in list_blocks(cluster) for copy in block["copies"]]
    expected_files = {Path(copy["file"]) for copy in copies if copy["node"] in ("r1n0", "r2n0")}
    stop_two_racks(cluster)

    def wait_for_lost_nodes(count: int) -> None:
        wait_until(
            lambda: find_metric(cluster, get_leader(cluster), "repair_lost_nodes") == count,
            f"the leader counts {count} lost nodes",
        )

    nodes = list_rack_nodes("r1", "r2")
    wait_for_lost_nodes(len(nodes))
    for index, node in enumerate(nodes):
        cluster.start(node)
        wait_for_lost_nodes(len(nodes) - index - 1)
    wait_until_spread(cluster, objects)
    assert set(list_piece_files(cluster, "r[12]n*")) == expected_files
