"""`status`, the metrics and the status page say what is down, degraded and unreadable."""

import re
from collections import Counter
from typing import Any

from support.archival import (
    BLOCK_SIZE,
    BUCKET,
    create_slow_topology,
    get_job_status,
    start_job,
    upload_blocks,
    wait_for_stripes_in_flight,
)
from support.cluster import Cluster, wait_until
from support.status_page import fetch_metrics, fetch_page, get_leader


def wait_for_down_nodes(cluster: Cluster, names: set[str]) -> dict[str, Any]:
    def get_status() -> dict[str, Any] | None:
        status: dict[str, Any] = cluster.run_json("status")
        down = {node["name"] for node in status["nodes"] if node["state"] == "down"}
        return status if down == names else None

    wait_until(get_status, f"the loss of {names}")
    return wait_until(get_status, "a count that starts after the loss")


def test_counts_degraded_and_unreadable_stripes(create_cluster) -> None:
    # With exactly 14 nodes, every stripe is on every node and no piece can be rebuilt.
    cluster = create_cluster(rack_count=7, nodes_per_rack=2)
    upload_blocks(cluster, [BLOCK_SIZE] * 70)
    cluster.run("archive", "run", "--older-than", "0s")
    text = cluster.run("status").stdout
    version = cluster.run("--version").stdout.strip()
    assert "Redundancy full\nRepair     no backlog" in text and f"22 on {version}\n" in text
    assert f'stripeline_build_info{{role="node",version="{version}"}} 1' in fetch_metrics(
        cluster, "r0n0"
    )

    lost = {"r0n0", "r0n1"}
    cluster.stop(*lost)
    counts = wait_for_down_nodes(cluster, lost)["redundancy"]
    assert (counts["degraded_stripes"], counts["unreadable_stripes"]) == (7, 0)
    assert 14 * BLOCK_SIZE <= counts["repair_backlog_bytes"] < 15 * BLOCK_SIZE

    lost |= {"r1n0", "r1n1", "r2n0"}
    cluster.stop(*lost, "gateway0", "meta4")
    counts = wait_for_down_nodes(cluster, lost)["redundancy"]
    assert (counts["degraded_stripes"], counts["unreadable_stripes"]) == (0, 7)
    leader = get_leader(cluster)
    for report in (cluster.run("status").stdout, fetch_page(cluster, leader)):
        assert "0 blocks and 7 stripes UNREADABLE" in report
        assert "1 down: gateway0" in report and "1 down: meta4" in report
        assert re.search("5 down: .*r2n0", report)
    metrics = fetch_metrics(cluster, leader)
    assert 'stripeline_archiver_impaired_stripes{state="unreadable"} 7' in metrics


def test_counts_degraded_blocks_and_forgets_a_retired_node(create_cluster) -> None:
    cluster = create_cluster(rack_count=4, nodes_per_rack=1)
    upload_blocks(cluster, [BLOCK_SIZE] * 20)
    blocks = wait_until(
        lambda: (nodes := cluster.run_json("status")["nodes"])
        and sum(node["copy_count"] for node in nodes) == 60
        and Counter({node["name"]: node["copy_count"] for node in nodes}),
        "the heartbeats after the upload",
    )

    cluster.stop("r0n0")
    counts = wait_for_down_nodes(cluster, {"r0n0"})["redundancy"]
    assert (counts["degraded_blocks"], counts["unreadable_blocks"]) == (blocks["r0n0"], 0)

    cluster.run("drain", "r0n0")
    status = cluster.run_json("status")
    assert status["ready"] and status["redundancy"]["degraded_blocks"] == 0
    assert "r0n0" not in cluster.run("status").stdout
    wait_until(
        lambda: "stripeline_archiver_nodes 3\n" in fetch_metrics(cluster, get_leader(cluster)),
        "the node count without the retired node",
    )


def test_job_has_no_eta_while_paused_or_without_metadata(create_cluster) -> None:
    cluster = create_cluster(**create_slow_topology(20e3))
    upload_blocks(cluster, [BLOCK_SIZE] * 500)
    start_job(cluster, "--bucket", BUCKET)
    wait_for_stripes_in_flight(cluster)
    wait_until(lambda: get_job_status(cluster)["eta_s"], "an ETA")
    # With so few stripes in flight, there are moments when no link is half used.
    text = wait_until(
        lambda: "% of its cap" in (output := cluster.run("archive", "status").stdout) and output,
        "a bottleneck link",
    )
    assert re.search(r"ETA .*, at \d\d:\d\d:\d\d", text)

    assert cluster.run_json("archive", "pause")["eta_s"] is None

    cluster.run("archive", "resume")
    leader = get_leader(cluster)
    cluster.stop("meta0", "meta1", "meta2")
    page = wait_until(
        lambda: 'id="state">running' not in (text := fetch_page(cluster, leader)) and text,
        "the stall on the page",
    )
    assert "The metadata service does not answer" in page and 'id="nodes"' not in page
    assert re.search("down: meta0, meta1, meta2", page) and ", at " not in page
    assert "down: meta0, meta1, meta2" in cluster.run("status", check=False).stderr
