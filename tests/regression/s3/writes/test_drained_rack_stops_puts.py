"""A cluster of two racks accepts PUTs after all nodes of one rack were drained."""

from collections.abc import Callable

from support.archival import BUCKET
from support.cluster import Cluster, wait_until
from support.objects import upload_objects, verify_objects
from support.processes import restart_processes
from support.raw_s3 import RawS3Client
from support.storage import list_blocks, run_fsck


def test_put_succeeds_without_drained_rack(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(rack_count=2, nodes_per_rack=3)
    for index in range(3):
        cluster.run("drain", f"r1n{index}")
    restart_processes(cluster, "gateway0")  # Loads the current cluster view.
    response = RawS3Client(cluster).send_request("PUT", f"/{BUCKET}/photo", bytes(100_000))
    assert response.status_code == 200, response.get_element("Message")


def test_drain_of_second_rack_finishes_and_can_be_cancelled(
    start_cluster: Callable[..., Cluster],
) -> None:
    cluster = start_cluster(rack_count=2, nodes_per_rack=3)
    s3 = cluster.create_s3_client()
    objects = upload_objects(s3, BUCKET, [2_000_000] * 3)

    def count_racks_per_block() -> set[int]:
        blocks = list_blocks(cluster)
        return {len({copy["node"][:2] for copy in block["copies"]}) for block in blocks}

    cluster.run("drain", "r1")
    assert count_racks_per_block() == {1}
    assert "misplaced_block" not in run_fsck(cluster, "--read-only")["problem_counts"]
    cluster.run("drain", "r1", "--cancel")
    wait_until(lambda: count_racks_per_block() == {2}, "replicas in both racks")
    verify_objects(s3, BUCKET, objects)
