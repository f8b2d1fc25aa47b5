"""Maintenance mode, repair delays by loss margin, draining a rack and filling a new one."""

import time
from collections import Counter

from support.cluster import Cluster, wait_until
from support.objects import upload_objects, verify_objects
from support.storage import (
    list_blocks,
    list_stripes,
    run_fsck,
    wait_until_evacuated,
    wait_until_settled,
)

BUCKET = "media"
BLOCK_SIZE = 70_000
CLUSTER_SETTINGS = f"[cluster]\nmax_block_size = {BLOCK_SIZE}\n"
RACK_0 = ("r0n0", "r0n1", "r0n2")


def load_cluster(cluster: Cluster, archived_count: int, replicated_count: int) -> dict[str, bytes]:
    s3 = cluster.create_s3_client()
    s3.create_bucket(Bucket=BUCKET)
    objects = upload_objects(s3, BUCKET, [BLOCK_SIZE] * archived_count, prefix="cold-")
    if archived_count:
        cluster.run("archive", "run", "--older-than", "0s")
    return objects | upload_objects(s3, BUCKET, [BLOCK_SIZE] * replicated_count, prefix="hot-")


def list_copy_nodes(cluster: Cluster) -> dict[str, str]:
    """Returns the node of each copy, by copy ID."""
    return {copy["id"]: copy["node"] for block in list_blocks(cluster) for copy in block["copies"]}


def get_node_states(cluster: Cluster) -> dict[str, str]:
    return {node["name"]: node["state"] for node in cluster.run_json("status")["nodes"]}


def assert_healthy(cluster: Cluster, objects: dict[str, bytes]) -> None:
    wait_until_settled(cluster)
    assert run_fsck(cluster, "--read-only")["problems"] == []
    verify_objects(cluster.create_s3_client(), BUCKET, objects)


def test_a_rack_in_maintenance_keeps_its_copies_until_the_time_is_over(create_cluster) -> None:
    settings = CLUSTER_SETTINGS + '[maintenance]\nrepair_delay = "1s"'
    cluster = create_cluster(rack_count=7, nodes_per_rack=3, settings=settings)
    objects = load_cluster(cluster, archived_count=60, replicated_count=40)
    copies = list_copy_nodes(cluster)

    cluster.run("maintenance", "start", "r0", "--for", "1h")
    refusal = cluster.run("maintenance", "start", "r1", "r2", "r3", "--for", "1h", check=False)
    assert refusal.returncode != 0 and "would be unreadable" in refusal.stderr
    assert Counter(get_node_states(cluster).values()) == {"maintenance": 3, "up": 18}

    # The repair of a node that stops later shows that the rack's delay has passed.
    cluster.stop(*RACK_0)
    wait_until(lambda: get_node_states(cluster)["r0n2"] == "maintenance-down", "the rack is down")
    cluster.stop("r1n0")
    wait_until_evacuated(cluster, {"r1n0"})
    verify_objects(cluster.create_s3_client(), BUCKET, objects)
    kept_copies = {copy: node for copy, node in copies.items() if node != "r1n0"}
    assert kept_copies.items() <= list_copy_nodes(cluster).items()

    cluster.run("maintenance", "start", "r0", "--for", "1s")
    wait_until_evacuated(cluster, set(RACK_0))
    cluster.start()
    assert_healthy(cluster, objects)


def test_only_endangered_blocks_are_repaired_at_once(create_cluster) -> None:
    settings = CLUSTER_SETTINGS + '[maintenance]\nrepair_delays = ["1s", "1h"]'
    cluster = create_cluster(rack_count=4, nodes_per_rack=2, settings=settings)
    objects = load_cluster(cluster, archived_count=0, replicated_count=100)
    stopped_nodes = {"r0n0", "r1n0"}

    def count_stopped_holders() -> Counter[int]:
        return Counter(
            sum(copy["node"] in stopped_nodes for copy in block["copies"])
            for block in list_blocks(cluster)
        )

    counts = count_stopped_holders()
    assert counts[1] and counts[2]
    cluster.stop(*stopped_nodes)
    wait_until(lambda: not count_stopped_holders()[2], "repair of the blocks with one replica")
    cluster.start()
    assert_healthy(cluster, objects)
    assert count_stopped_holders()[1] == counts[1]


def test_a_new_rack_is_filled_and_then_drained(create_cluster) -> None:
    settings = CLUSTER_SETTINGS + '[maintenance]\nrebalance_delay = "1s"'
    cluster = create_cluster(rack_count=5, nodes_per_rack=3, settings=settings)
    objects = load_cluster(cluster, archived_count=400, replicated_count=100)
    copies = list_copy_nodes(cluster)
    new_nodes = {"r5n0", "r5n1", "r5n2"}
    share = len(copies) / 18

    def count_new_copies() -> list[int]:
        counts = Counter(list_copy_nodes(cluster).values())
        return [counts[node] for node in new_nodes]

    cluster.initialize(rack_count=6, nodes_per_rack=3, settings=settings)
    cluster.start()
    wait_until(lambda: min(count_new_copies()) >= 0.9 * share, "the new rack is filled")
    time.sleep(4)  # A further round would overshoot.
    assert max(count_new_copies()) <= 1.2 * share
    assert_healthy(cluster, objects)
    assert len(list_copy_nodes(cluster)) == len(copies)

    assert cluster.run("drain", "r5").stdout.count("is drained") == 3
    assert count_new_copies() == [0, 0, 0]
    assert_healthy(cluster, objects)


def test_concurrent_moves_keep_the_parities_in_distinct_racks(create_cluster) -> None:
    # Slow transfers make the moves of one stripe overlap.
    settings = (
        CLUSTER_SETTINGS + '[maintenance]\nrebalance_delay = "1s"\n[archive]\nrepair_share = 0.002'
    )
    cluster = create_cluster(rack_count=5, nodes_per_rack=4, settings=settings)
    objects = load_cluster(cluster, archived_count=400, replicated_count=0)
    share = len(list_copy_nodes(cluster)) / 6
    cluster.initialize(rack_count=6, nodes_per_rack=4, settings=settings)
    cluster.start()

    def count_new_copies() -> int:
        return sum(node.startswith("r5") for node in list_copy_nodes(cluster).values())

    wait_until(lambda: count_new_copies() >= 0.85 * share, "the new rack is filled")
    for stripe in list_stripes(cluster):
        assert len({piece["rack"] for piece in stripe["pieces"][10:]}) == 4
    assert_healthy(cluster, objects)
