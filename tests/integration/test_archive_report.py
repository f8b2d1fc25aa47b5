"""`archive report` names the cause that a test has planted, during a job and after it."""

import time
from collections.abc import Callable
from typing import Any

import pytest

from conftest import ClusterFactory
from stripeline_lab.emulated_disk import EmulatedDisk
from stripeline_lab.scenario import DiskModel
from support.archival import (
    BLOCK_SIZE,
    create_slow_topology,
    get_job_status,
    get_share,
    run_job,
    start_job,
    upload_blocks,
    wait_for_job,
    wait_for_stripes_in_flight,
)
from support.cluster import Cluster, wait_until
from support.status_page import fetch_page, fetch_text, get_leader, get_password, get_port

Report = dict[str, Any]


def get_report(cluster: Cluster, *arguments: object) -> Report:
    report: Report = cluster.run_json("archive", "report", *arguments)
    return report


def find_cause(report: Report, name: str) -> dict[str, Any]:
    causes = [cause for cause in report["limited_by"] if cause["cause"] == name]
    assert causes, report["limited_by"]
    return dict(causes[0])


def test_report_names_the_rack_with_a_low_share(create_cluster: ClusterFactory) -> None:
    # With four racks, every stripe sends a parity into each one that is not a core rack.
    cluster = create_cluster(rack_count=4, pack_objects=False)
    assert "no job has run" in cluster.run("archive", "report", check=False).stderr
    upload_blocks(cluster, [BLOCK_SIZE] * 100)
    share = get_share(60e3)
    confirmation = cluster.run("archive", "set-share", share, "--rack", "r2").stdout
    assert confirmation.startswith("Set the share of the links of rack r2 to 0.0048%")

    status = run_job(cluster)
    report = get_report(cluster)

    assert report["elapsed_s"] == status["elapsed_s"] > report["bound_s"] > 0
    assert report["forecast_s"] > report["bound_s"] / 2
    causes = report["limited_by"]
    assert sum(cause["seconds"] for cause in causes) == pytest.approx(report["elapsed_s"], abs=0.5)
    assert find_cause(report, "link-share")["subjects"][0].startswith("r2.uplink")
    assert report["headers_s"] > 0
    assert status["bottleneck_links"][0].startswith("r2.uplink")
    assert report["shares"][0]["other_shares"] == pytest.approx(
        {"r2.uplink.in": float(share), "r2.uplink.out": float(share)}
    )
    assert report["committed_attempts"] == status["stripes_committed"] == 10
    assert [rack["name"] for rack in report["racks"] if rack["last_delete_s"]] != []
    phase_ends = [phase["last_s"] for phase in report["phases"]]
    assert len(phase_ends) == 4 and phase_ends == sorted(phase_ends)
    assert report["required_shares"] == []

    required = get_report(cluster, "--window", "1s")["required_shares"]
    assert required[0]["link"].startswith("r2.uplink")
    assert required[0]["required_share"] > float(share)
    assert "of r2.uplink" in cluster.run("archive", "report", "--window", "1s").stdout

    # A later job, a reset share and another leader change nothing in it.
    cluster.run("archive", "set-share", "--reset", "--rack", "r2")
    run_job(cluster)
    cluster.stop(get_leader(cluster))
    assert get_report(cluster, "--job", status["job_id"]) == report
    leader = get_leader(cluster)
    assert f'href="/?job={status["job_id"]}"' in fetch_page(cluster, leader)
    url = f"https://{cluster.host}:{get_port(cluster, leader, 1)}/?job="
    assert "r2.uplink" in fetch_text(cluster, url + status["job_id"], get_password(cluster))
    assert "No such job: &lt;b" in fetch_text(cluster, url + "<b", get_password(cluster))


def test_report_names_a_paused_node_and_survives_a_failover(create_cluster: ClusterFactory) -> None:
    # With 14 nodes, every stripe needs each of them, at the latest to verify its piece. Transfers
    # are shorter than the stall, so that it stops all of them.
    cluster = create_cluster(
        rack_count=7, nodes_per_rack=2, pack_objects=False, **create_slow_topology(500e3)
    )
    upload_blocks(cluster, [BLOCK_SIZE] * 400)
    start_job(cluster)
    wait_for_stripes_in_flight(cluster)
    cluster.pause("r3n1")
    time.sleep(5)
    live_report = get_report(cluster)
    cluster.resume("r3n1")
    assert live_report["result"] == "running" and sum(live_report["waits_s"].values()) > 5

    def list_stalled_nodes(report: Report) -> list[str]:
        """Longest first. Other nodes can delay more attempts, by the control reserve."""
        stalls = {
            node["name"]: node["waits_s"]["lease"] + node["waits_s"]["aborted"]
            for node in report["nodes"]
        }
        return [name for name in sorted(stalls, key=lambda name: -stalls[name]) if stalls[name]]

    assert list_stalled_nodes(live_report)[:1] == ["r3n1"], live_report["nodes"]
    assert find_cause(live_report, "lease")["subjects"] == ["r3n1"]
    cluster.run("archive", "pause")
    wait_until(lambda: get_job_status(cluster)["stripes_in_flight"] == 0, "the last stripe's end")
    # Each command stores the record, which has only the attempts that have ended.
    cluster.run("archive", "pause")
    cluster.stop(get_job_status(cluster)["leader"])
    cluster.run("archive", "resume")
    wait_for_job(cluster)

    report = get_report(cluster)
    assert list_stalled_nodes(report)[:1] == ["r3n1"], report["nodes"]
    # The stall aborts its attempts if a loaded machine extends it to 8 s.
    stall_causes = [
        cause
        for cause in report["limited_by"]
        if cause["cause"] in ("lease", "aborted") and cause["subjects"] == ["r3n1"]
    ]
    assert sum(cause["seconds"] for cause in stall_causes) > 1, report["limited_by"]
    assert find_cause(report, "failover")["seconds"] > 0
    assert sum(report["stages_s"].values()) == pytest.approx(report["elapsed_s"], abs=0.5)


def test_report_names_the_node_with_a_slow_disk(
    create_disk: Callable[..., EmulatedDisk], create_cluster: ClusterFactory
) -> None:
    disk = create_disk("slow", DiskModel(access_s=0.3, bytes_per_s=100e6))
    disk.set_delayed(False)
    cluster = create_cluster(
        rack_count=7, nodes_per_rack=2, pack_objects=False, node_disks={"r3n1": [disk.mount_point]}
    )
    upload_blocks(cluster, [BLOCK_SIZE] * 30)
    disk.set_delayed(True)

    run_job(cluster)

    report = get_report(cluster)
    waits = report["nodes"][0]["waits_s"]
    assert report["nodes"][0]["name"] == "r3n1"
    assert max(waits, key=waits.get) in ("disk", "verify")
    subjects = find_cause(report, "verify")["subjects"]
    assert subjects[:1] == ["r3n1"], report["limited_by"]
