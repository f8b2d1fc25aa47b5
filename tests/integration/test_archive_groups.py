"""One job over several metadata groups, while a group or the archiver fails."""

import re
from collections import Counter
from collections.abc import Callable
from pathlib import Path

from support import archival
from support.cluster import Cluster, list_group_voters, wait_until
from support.storage import list_blocks, list_stripes

GROUP_COUNT = 2
BLOCK_COUNT = 120


def get_group(hex_id: str) -> int:
    match = re.search("9e3779b97f4a(..)", hex_id)
    return int(match[1], 16) if match else 0


def create_loaded_cluster(
    create_cluster: Callable[..., Cluster], cap_bytes_per_s: float
) -> tuple[Cluster, dict[str, bytes], dict[int, int]]:
    """Returns the cluster, its objects, and how many blocks of each group fill whole stripes."""
    cluster = create_cluster(
        meta_group_count=GROUP_COUNT,
        pack_objects=False,
        **archival.create_slow_topology(cap_bytes_per_s),
    )
    objects = archival.upload_blocks(cluster, [archival.BLOCK_SIZE] * BLOCK_COUNT)
    counts = Counter(get_group(block["id"]) for block in list_blocks(cluster))
    assert len(counts) == GROUP_COUNT
    return cluster, objects, {group: count // 10 * 10 for group, count in counts.items()}


def verify_job(cluster: Cluster, objects: dict[str, bytes], archived_count: int) -> None:
    status = archival.wait_for_job(cluster)
    remainder = BLOCK_COUNT - archived_count
    assert (status["selected_blocks"], status["archived_blocks"]) == (BLOCK_COUNT, archived_count)
    assert archival.count_skipped_blocks(status) == ({"remainder": remainder} if remainder else {})
    assert cluster.run_json("archive", "list")["jobs"][0]["archived_blocks"] == archived_count
    archival.verify_archived_cluster(cluster, objects, remainder, archived_count)
    for stripe in list_stripes(cluster):
        groups = {get_group(piece["block"]) for piece in stripe["pieces"]}
        assert groups == {get_group(stripe["id"])}


def wait_for_group_stall(cluster: Cluster, min_archived_count: int) -> archival.JobStatus:
    def get_stalled_status() -> archival.JobStatus | None:
        status = archival.get_job_status(cluster)
        assert status["state"] not in archival.ENDED_STATES, status
        is_stalled = "group=1" in (status["stall_cause"] or "")
        return status if is_stalled and status["archived_blocks"] >= min_archived_count else None

    return wait_until(get_stalled_status, "the job to wait only for group 1")


def test_group_that_fails_in_mid_job_delays_only_its_blocks(
    create_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    cluster, objects, counts = create_loaded_cluster(create_cluster, 50e3)
    path = tmp_path / "stripes.txt"
    keys = {get_group(block["id"]): block["key"] for block in list_blocks(cluster)}
    members = [*keys.values(), *sorted(objects.keys() - keys.values())[: 10 - GROUP_COUNT]]
    path.write_text(" ".join(f"{archival.BUCKET}/{key}" for key in members))
    refusal = cluster.run("archive", "run", "--older-than=0s", "--stripes-from", path, check=False)
    assert refusal.returncode != 0 and "one metadata group" in refusal.stderr
    assert cluster.run_json("archive", "plan", "--older-than=0s")["selected_blocks"] == BLOCK_COUNT

    archival.start_job(cluster)
    archival.wait_for_stripes_in_flight(cluster)
    cluster.stop(*list_group_voters(1))
    cluster.run("archive", "set-share", "30%")
    stalled = wait_for_group_stall(cluster, counts[0])

    cluster.stop(stalled["leader"])
    cluster.start(stalled["leader"], wait=False)
    wait_until(lambda: archival.get_job_status(cluster)["epoch"] > stalled["epoch"], "a failover")
    assert wait_for_group_stall(cluster, 0)["archived_blocks"] >= counts[0]
    cluster.start()
    verify_job(cluster, objects, sum(counts.values()))


def test_job_starts_and_can_be_cancelled_while_a_group_is_down(
    create_cluster: Callable[..., Cluster],
) -> None:
    cluster, objects, counts = create_loaded_cluster(create_cluster, 100e6)
    cluster.stop(*list_group_voters(1))
    archival.start_job(cluster)
    assert wait_for_group_stall(cluster, counts[0])["archived_blocks"] == counts[0]
    assert cluster.run_json("archive", "cancel")["state"] == "cancelled"

    archival.start_job(cluster)
    wait_for_group_stall(cluster, 0)
    cluster.start()
    assert archival.wait_for_job(cluster)["archived_blocks"] == counts[1]
    archived_count = sum(counts.values())
    archival.verify_archived_cluster(cluster, objects, BLOCK_COUNT - archived_count, archived_count)
