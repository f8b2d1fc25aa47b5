"""Space by rack, its trend, and the age of the oldest deleted byte on a disk."""

import re
import time
from typing import Any

import pytest

from support.archival import BUCKET, run_job, upload_blocks
from support.cluster import Cluster, wait_until
from support.compaction import get_metric
from support.s3 import KIB, delete_objects
from support.status_page import fetch_page, get_leader


@pytest.fixture(scope="module")
def cluster(create_module_cluster) -> Cluster:
    cluster: Cluster = create_module_cluster(
        rack_count=5,
        nodes_per_rack=4,
        pack_objects=False,
        settings="[maintenance]\ncompaction_threshold = 1",
    )
    wait_until(lambda: get_capacity(cluster)["growth_bytes_per_day"] == 0, "the first sample")
    return cluster


def get_capacity(cluster: Cluster) -> dict[str, Any]:
    return dict(cluster.run_json("status")["capacity"])


def get_oldest_deletion(cluster: Cluster) -> dict[str, Any]:
    return dict(cluster.run_json("status")["oldest_deletion"])


def wait_until_erased(cluster: Cluster) -> None:
    def is_erased() -> bool:
        oldest = get_oldest_deletion(cluster)
        return bool(oldest["age_s"] is None and oldest["is_complete"])

    wait_until(is_erased, "no deleted byte on a disk")


def test_trend_survives_a_restart_of_the_archivers(cluster: Cluster) -> None:
    sampled_time = time.monotonic() - get_capacity(cluster)["trend_period_s"]
    upload_blocks(cluster, [64 * KIB] * 10, prefix="trend-")
    archivers = [process["name"] for process in cluster.list_processes("archiver")]
    cluster.stop(*archivers)
    cluster.start(*archivers)

    min_period_s = time.monotonic() - sampled_time
    leader = get_leader(cluster)
    wait_until(
        lambda: get_metric(cluster, leader, "archiver_space_trend_period_seconds") >= min_period_s
        and get_metric(cluster, leader, "archiver_space_growth_bytes_per_second") > 0,
        "the trend in the new leader's metrics",
    )
    status = cluster.run_json("status")
    capacity = status["capacity"]
    grown_bytes = capacity["growth_bytes_per_day"] * capacity["trend_period_s"] / 86400
    assert grown_bytes == pytest.approx(3 * 10 * 64 * KIB, rel=0.01)
    assert capacity["days_until_full"] * capacity["growth_bytes_per_day"] == pytest.approx(
        capacity["free_bytes"]
    )
    assert [rack["name"] for rack in status["racks"]] == ["r0", "r1", "r2", "r3", "r4"]
    names = [node["name"] for node in status["nodes"]]
    assert names == sorted(names)
    assert re.search(
        r"(?m)^Growth +\+.* a day over the last .*; full in ", cluster.run("status").stdout
    )
    page = fetch_page(cluster, leader)
    assert page.count('class="rack-space"') == 5 and 'id="space-chart"' in page


def test_age_counts_from_the_delete_until_the_last_file_is_gone(cluster: Cluster) -> None:
    s3 = cluster.create_s3_client()
    upload_blocks(cluster, [64 * KIB] * 30, prefix="age-")
    run_job(cluster)
    wait_until_erased(cluster)
    entries = s3.list_objects_v2(Bucket=BUCKET)["Contents"]
    entries.sort(key=lambda entry: entry["StorageClass"] == "STANDARD")
    keys = [entry["Key"] for entry in entries]

    before_delete = time.monotonic()
    delete_objects(s3, BUCKET, keys[:1])
    wait_until(lambda: (get_oldest_deletion(cluster)["hole_age_s"] or 0) > 2, "an ageing hole")
    assert get_oldest_deletion(cluster)["age_s"] < time.monotonic() - before_delete + 1

    (stripe,) = cluster.run_json("stripe", "list", "--with-deleted")["stripes"]
    (holder,) = [piece["node"] for piece in stripe["pieces"] if piece["deleted"]]
    cluster.stop(holder)
    hole_age_s = get_oldest_deletion(cluster)["hole_age_s"]
    delete_objects(s3, BUCKET, keys[1:])
    wait_until(lambda: get_oldest_deletion(cluster)["hole_age_s"] is None, "retired stripes")
    assert get_oldest_deletion(cluster)["file_age_s"] >= hole_age_s
    wait_until(
        lambda: "running without 1 of its 20 nodes" in cluster.run("status").stdout, "a down node"
    )

    cluster.start(holder)
    wait_until_erased(cluster)
