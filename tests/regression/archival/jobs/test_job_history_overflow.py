"""Ten ended jobs with the maximum of 10,000 listed stripes each do not stop the archivers.

Each job is cancelled at once, so that one data set serves all ten.
"""

import itertools
from collections.abc import Callable
from pathlib import Path

from support.archival import BUCKET
from support.cluster import Cluster, wait_until
from support.disks import NO_SCRUB_SETTINGS
from support.job_progress import poll_job_end
from support.object_records import commit_objects
from support.processes import restart_processes


def test_archiver_leads_after_ten_large_jobs(
    tmp_path: Path, start_cluster: Callable[..., Cluster]
) -> None:
    cluster = start_cluster(settings=NO_SCRUB_SETTINGS)
    lines = [[f"{line}-{index}" for index in range(10)] for line in range(10)]
    commit_objects(cluster, itertools.chain(*lines), blocks_per_object=1000)
    list_path = tmp_path / "stripes.txt"
    list_path.write_text("\n".join(" ".join(f"{BUCKET}/{key}" for key in line) for line in lines))
    arguments = ("archive", "run", "--older-than", "0s", "--detach", "--stripes-from", list_path)
    for _ in range(10):
        wait_until(lambda: cluster.run(*arguments, check=False).returncode == 0, "a new job", 60)
        cluster.run("archive", "cancel", check=False)

    listing = cluster.run("archive", "list", check=False)
    assert listing.returncode == 0, listing.stderr
    restart_processes(cluster, "archiver0", "archiver1")
    assert poll_job_end(cluster, timeout_s=60)["leader"]
