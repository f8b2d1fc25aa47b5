"""The nightly window starts and stops archival with no operator."""

import re
from datetime import datetime, timedelta
from zoneinfo import ZoneInfo

from support.archival import (
    BLOCK_SIZE,
    BUCKET,
    ENDED_STATES,
    LINK_BYTES_PER_S,
    count_skipped_blocks,
    get_job_status,
    get_share,
    upload_blocks,
    verify_archived_cluster,
    wait_for_job,
)
from support.cluster import Cluster, wait_until
from support.status_page import fetch_metrics, fetch_page

TIME_ZONE = "Asia/Kathmandu"


def open_window(cluster: Cluster, duration: timedelta, cap_bytes_per_s: float) -> None:
    """Restarts the archivers with a window that starts now."""
    cluster.run("archive", "set-share", get_share(cap_bytes_per_s))
    start = datetime.now(ZoneInfo(TIME_ZONE))
    nightly = (
        f'[nightly]\nstart = "{start:%H:%M:%S}"\nend = "{start + duration:%H:%M:%S}"\n'
        f'time_zone = "{TIME_ZONE}"\nolder_than = "0s"\nbucket = "{BUCKET}"'
    )
    cluster.initialize(settings=nightly)
    cluster.stop("archiver0", "archiver1")
    cluster.start()


def test_job_stops_at_the_end_of_the_window_and_the_next_one_takes_the_rest(create_cluster) -> None:
    cluster = create_cluster(pack_objects=False)
    objects = upload_blocks(cluster, [BLOCK_SIZE] * 1000)
    upload_blocks(cluster, [BLOCK_SIZE] * 10, bucket="other")

    open_window(cluster, timedelta(seconds=25), 50e3)
    first = wait_until(
        lambda: (status := get_job_status(cluster))["state"] in ENDED_STATES and status,
        "the end of the first window",
    )
    left_count = 1000 - first["archived_blocks"]
    assert (first["state"], count_skipped_blocks(first)) == ("done", {"window-ended": left_count})

    open_window(cluster, timedelta(hours=2), 1e9)
    wait_until(lambda: get_job_status(cluster)["job_id"] != first["job_id"], "the second job")
    second = wait_for_job(cluster)
    assert (second["selected_blocks"], second["archived_blocks"]) == (left_count, left_count)
    history = cluster.run_json("archive", "list")["jobs"]
    bytes_left = first["selected_bytes"] - first["archived_bytes"]
    assert [(job["result"], job["bytes_left"]) for job in history] == [
        ("met", 0),
        ("missed", bytes_left),
    ]
    for text in (cluster.run("archive", "list").stdout, fetch_page(cluster, second["leader"])):
        assert re.search(r"until \d\d:\d\d.*met.*until \d\d:\d\d.*missed", text, re.DOTALL)
    verify_archived_cluster(cluster, objects, replicated_block_count=10)


def test_job_adds_the_transition_rules_and_runs_at_the_share_of_the_night(create_cluster) -> None:
    cluster = create_cluster(pack_objects=False, meta_group_count=1)
    objects = upload_blocks(cluster, [BLOCK_SIZE] * 5)
    for prefix in ("due/", "kept/"):
        upload_blocks(cluster, [BLOCK_SIZE] * 15, bucket="other", prefix=prefix)
    start = datetime.now(ZoneInfo(TIME_ZONE))
    settings = (
        f"[archive]\nlink_share = {get_share(50e3)}\n"
        f'[nightly]\nstart = "{start:%H:%M:%S}"\nend = "{start + timedelta(hours=2):%H:%M:%S}"\n'
        f'time_zone = "{TIME_ZONE}"\nolder_than = "0s"\nbucket = "{BUCKET}"\nlink_share = 0.5'
    )
    cluster.stop("archiver0", "archiver1")
    s3 = cluster.create_s3_client()
    transition = {"Days": 0, "StorageClass": "STANDARD_IA"}
    rule = {"Prefix": "due/", "Status": "Enabled", "Transitions": [transition]}
    s3.put_bucket_lifecycle_configuration(Bucket="other", LifecycleConfiguration={"Rules": [rule]})
    cluster.initialize(settings=settings, meta_group_count=1)
    cluster.start()

    job = wait_until(
        lambda: (status := get_job_status(cluster))["state"] in ENDED_STATES and status, "the job"
    )
    assert job["archived_blocks"] == 20
    listing = s3.list_objects_v2(Bucket="other")["Contents"]
    assert [entry["StorageClass"] for entry in listing] == ["STANDARD_IA"] * 15 + ["STANDARD"] * 15
    metrics = fetch_metrics(cluster, job["leader"])
    caps = re.findall(r"uplink_cap_bytes_per_second{.*} (\S+)", metrics)
    assert set(map(float, caps)) == {0.5 * LINK_BYTES_PER_S}
    verify_archived_cluster(cluster, objects, replicated_block_count=15, archived_block_count=20)
