"""A job that runs through a restore reports no block as `deleted` that no client has deleted."""

import json
from collections.abc import Callable

from support.archival import (
    ENDED_STATES,
    JobStatus,
    count_skipped_blocks,
    create_slow_topology,
    get_job_status,
    start_job,
    upload_blocks,
    wait_for_stripes_in_flight,
)
from support.backups import create_backup, restore_backup, wait_for_fsck_report
from support.cluster import Cluster, wait_until
from support.monitoring import list_names, wait_until_healthy
from support.s3 import KIB


def test_job_reports_no_deleted_block(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(
        rack_count=4, nodes_per_rack=4, pack_objects=False, **create_slow_topology(300e3)
    )
    upload_blocks(cluster, [48 * KIB] * 300)
    start_job(cluster)
    wait_for_stripes_in_flight(cluster)
    backup = create_backup(cluster)
    stripe_count = min(30, get_job_status(cluster)["stripes_committed"] + 5)
    wait_until(lambda: get_job_status(cluster)["stripes_committed"] >= stripe_count, "5 commits")
    restore_backup(cluster, backup)
    wait_until_healthy(cluster, *list_names(cluster))
    wait_for_fsck_report(cluster)

    def get_final_status() -> JobStatus | None:
        output = cluster.run("archive", "status", "--json", check=False).stdout
        status: JobStatus = json.loads(output or "{}")
        return status if status.get("state") in ENDED_STATES else None

    assert "deleted" not in count_skipped_blocks(wait_until(get_final_status, "the end of the job"))
