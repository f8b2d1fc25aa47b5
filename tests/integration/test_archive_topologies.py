"""Archival on small, rack-blind and growing clusters."""

import json

import pytest

from support.archival import (
    BLOCK_SIZE,
    count_skipped_blocks,
    create_slow_topology,
    list_copy_files,
    run_job,
    start_job,
    upload_blocks,
    verify_archived_cluster,
    wait_for_job,
    wait_for_stripes_in_flight,
)
from support.storage import list_stripes


@pytest.mark.parametrize(
    ("rack_count", "nodes_per_rack", "placement"),
    [(5, 3, "three-rack"), (5, 4, "any-node"), (4, 4, "two-rack"), (6, 4, "copyset")],
)
def test_job_finishes_within_the_placement_rules(
    create_cluster, rack_count, nodes_per_rack, placement
) -> None:
    cluster = create_cluster(
        rack_count=rack_count,
        nodes_per_rack=nodes_per_rack,
        settings=f'[cluster]\nplacement = "{placement}"',
    )
    objects = upload_blocks(cluster, [BLOCK_SIZE] * 100)
    assert run_job(cluster)["archived_blocks"] == 100
    verify_archived_cluster(cluster, objects)


def test_too_few_racks_fail_the_job_with_the_cause_and_keep_every_replica(create_cluster) -> None:
    cluster = create_cluster(rack_count=3, nodes_per_rack=5)
    upload_blocks(cluster, [BLOCK_SIZE] * 20)
    replicas = list_copy_files(cluster)

    result = cluster.run("archive", "run", "--older-than", "0s", "--json", check=False)

    status = json.loads(result.stdout)
    assert result.returncode != 0 and "rack" in result.stderr.splitlines()[-1]
    assert (status["state"], count_skipped_blocks(status)) == ("failed", {"job-failed": 20})
    assert list_copy_files(cluster) == replicas


def test_rack_added_mid_run_receives_parities(create_cluster) -> None:
    topology = create_slow_topology(100e3) | {"pack_objects": False}
    cluster = create_cluster(rack_count=5, **topology)
    objects = upload_blocks(cluster, [BLOCK_SIZE] * 400)
    start_job(cluster)
    wait_for_stripes_in_flight(cluster)

    cluster.initialize(rack_count=6, **topology)
    cluster.start()
    cluster.run("archive", "set-share", "0.001")

    assert wait_for_job(cluster)["archived_blocks"] == 400
    assert "r5" in {piece["rack"] for stripe in list_stripes(cluster) for piece in stripe["pieces"]}
    verify_archived_cluster(cluster, objects)
