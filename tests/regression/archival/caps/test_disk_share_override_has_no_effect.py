"""`set-share --link NODE.disk` is refused, or a job follows it as the forecast does.

Under `disk_share` the job takes minutes, and under the overrides about a second.
"""

from collections.abc import Callable

from support.archival import BLOCK_SIZE, start_job, upload_blocks
from support.cluster import Cluster
from support.job_progress import poll_job_end
from support.monitoring import list_names, wait_for_leases


def test_job_follows_disk_overrides(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(
        rack_count=4,
        nodes_per_rack=4,
        pack_objects=False,
        node_settings="disk_access_ms = 8\ndisk_mbyte_s = 25",
        settings="[archive]\ndisk_share = 0.005",
    )
    upload_blocks(cluster, [BLOCK_SIZE] * 150)
    wait_for_leases(cluster)
    results = [
        cluster.run("archive", "set-share", "100%", "--link", f"{node}.disk", check=False)
        for node in list_names(cluster, "node")
    ]
    if all(result.returncode != 0 for result in results):
        assert "disk" in results[0].stderr
        return
    start_job(cluster)
    assert poll_job_end(cluster, timeout_s=25)["state"] == "done"
