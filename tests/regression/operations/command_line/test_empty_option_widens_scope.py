"""An empty argument, as from an unset shell variable, does not select the whole cluster."""

from collections.abc import Callable

import pytest

from support.archival import BUCKET, get_job_status, upload_blocks
from support.cluster import Cluster


@pytest.mark.parametrize(
    "scope",
    [("--rack", ""), ("--link", ""), pytest.param(("--rack", "r0"), id="control")],
    ids=lambda scope: scope[0],
)
def test_set_share_keeps_cluster_share(
    start_cluster: Callable[..., Cluster], scope: tuple[str, str]
) -> None:
    cluster = start_cluster()
    cluster.run("archive", "set-share", "5%")
    cluster.run("archive", "set-share", "90%", *scope, check=False)
    assert get_job_status(cluster)["share_overrides"].get("cluster") == 0.05
    cluster.run("archive", "set-share", "--reset", *scope, check=False)
    assert get_job_status(cluster)["share_overrides"].get("cluster") == 0.05


@pytest.mark.parametrize(
    "selection",
    [("--bucket", ""), ("--stripes-from", ""), pytest.param(("--bucket", "x"), id="control")],
    ids=lambda selection: selection[0],
)
def test_run_starts_no_job(
    start_cluster: Callable[..., Cluster], selection: tuple[str, str]
) -> None:
    cluster = start_cluster()
    cluster.run("archive", "run", "--older-than", "0s", "--detach", *selection, check=False)
    assert get_job_status(cluster)["state"] == "none"


def test_empty_prefix_selects_the_bucket(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(rack_count=7, nodes_per_rack=2, pack_objects=False)
    upload_blocks(cluster, [1000] * 3)
    selection = ("--older-than", "0s", "--bucket", BUCKET, "--prefix", "")
    assert cluster.run_json("archive", "plan", *selection)["selected_blocks"] == 3


def test_confirmation_flag_takes_no_value(module_cluster: Cluster) -> None:
    result = module_cluster.run(
        "metadata", "force-recover", "--accept-data-loss=false", check=False
    )
    assert result.returncode == 2 and "accept-data-loss" in result.stderr
