"""A 0.1.0 gateway reads every object although the archivers were upgraded before it."""

import time
from collections.abc import Callable
from pathlib import Path

from support.archival import BUCKET, upload_blocks
from support.cluster import Cluster
from support.old_release import start_old_release, upgrade_roles
from support.processes import restart_processes
from support.raw_s3 import RawS3Client
from support.s3 import delete_objects
from support.topology_file import edit_topology


def test_old_gateway_reads_after_deletes(
    old_binary: Path, create_cluster: Callable[..., Cluster]
) -> None:
    cluster = create_cluster(start=False, rack_count=3, nodes_per_rack=1)
    second_gateway = f'[[gateways]]\nname = "gateway1"\nhost = "{cluster.host}"\nport = 6000'
    edit_topology(cluster, lambda text: text + second_gateway)
    start_old_release(old_binary, cluster)
    upgrade_roles(cluster, "meta", "node")
    restart_processes(cluster, "gateway0", "archiver0", "archiver1")
    objects = upload_blocks(cluster, [9000] * 100)
    kept_keys = list(objects)[::3]
    delete_objects(cluster.create_s3_client(), BUCKET, set(objects) - set(kept_keys))
    time.sleep(20)  # For compaction. An earlier GET would fill the gateway's cache.
    responses = RawS3Client(cluster, gateway="gateway1").send_requests(
        [("GET", f"/{BUCKET}/{key}") for key in kept_keys], len(kept_keys)
    )
    assert {response.status_code for response in responses} == {200}
    assert [response.body for response in responses] == [objects[key] for key in kept_keys]
