"""Copies with corrupt chunks at different offsets still hold every byte between them."""

from collections.abc import Callable

import pytest

from support.archival import BUCKET, run_job, upload_blocks
from support.cluster import Cluster
from support.objects import verify_objects
from support.polling import poll_until
from support.storage import flip_byte, get_space, list_blocks, list_stripes, run_fsck


@pytest.mark.parametrize("is_striped", [False, True])
def test_get_combines_intact_chunks(
    start_cluster: Callable[..., Cluster], is_striped: bool
) -> None:
    cluster = start_cluster(rack_count=5, nodes_per_rack=3 if is_striped else 1, pack_objects=False)
    objects = upload_blocks(cluster, [200_000] * 20)
    if is_striped:
        run_job(cluster)
    copies = (
        list_stripes(cluster)[0]["pieces"][:5] if is_striped else list_blocks(cluster)[0]["copies"]
    )
    for index, copy in enumerate(copies):
        flip_byte(copy["file"], 10_000 * (index + 1))
    verify_objects(cluster.create_s3_client(), BUCKET, objects)


@pytest.mark.xfail(strict=True, reason="repair reads only copies that are intact as a whole")
def test_repair_combines_intact_chunks(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(rack_count=5, pack_objects=False)
    upload_blocks(cluster, [200_000])
    for index, copy in enumerate(list_blocks(cluster)[0]["copies"]):
        flip_byte(copy["file"], 30_000 * (index + 1))
    run_fsck(cluster)
    assert poll_until(lambda: get_space(cluster)["damaged_copy_count"] == 0, 15)
