"""The leading archiver alone decides the shares, and applies a lower one without the metadata."""

import re
import subprocess
import urllib.request

from support.archival import LINK_BYTES_PER_S, get_job_status
from support.cluster import STRIPELINE, Cluster, wait_until

METRICS_PORT_OFFSET = 3


def get_uplink_shares(cluster: Cluster, archiver: str) -> set[float]:
    port = int(
        re.findall(rf'name = "{archiver}".*?port = (\d+)', cluster.config_path.read_text(), re.S)[0]
    )
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(f"http://{cluster.host}:{port + METRICS_PORT_OFFSET}/metrics") as response:
        caps = re.findall(r"uplink_cap_bytes_per_second{.*} (\S+)", response.read().decode())
    return {round(float(cap) / LINK_BYTES_PER_S, 6) for cap in caps}


def test_a_standby_takes_over_with_the_edited_shares(create_cluster) -> None:
    cluster = create_cluster(settings="[archive]\nlink_share = 0.3\nrepair_share = 0.2")
    old_leader = get_job_status(cluster)["leader"]
    assert get_uplink_shares(cluster, old_leader) == {0.3}
    cluster.initialize(
        settings="[archive]\nlink_share = 0.05\nrepair_share = 0.04\ndisk_share = 0.03"
    )
    cluster.stop(old_leader)

    leader = get_job_status(cluster)["leader"]
    assert leader != old_leader
    assert get_uplink_shares(cluster, leader) == {0.05}
    assert "repair_share=0.04" in cluster.read_log(leader)
    wait_until(lambda: "disk_share=0.03" in cluster.read_log("r0n0"), "a node has the disk share")


def test_a_lower_uplink_rate_applies_without_a_restart_of_the_nodes(create_cluster) -> None:
    cluster = create_cluster()
    old_leader = get_job_status(cluster)["leader"]
    cluster.initialize(uplink="1Gbit/s")
    cluster.stop(old_leader)
    assert get_uplink_shares(cluster, get_job_status(cluster)["leader"]) == {0.03}


def test_a_lower_share_applies_while_the_metadata_and_the_standby_hang(create_cluster) -> None:
    cluster = create_cluster()
    leader = get_job_status(cluster)["leader"]
    paused = [
        process["name"]
        for process in cluster.list_processes()
        if process["role"] in ("meta", "archiver") and process["name"] != leader
    ]
    cluster.pause(*paused)
    arguments = [str(STRIPELINE), "archive", "set-share", "0.01"]
    with subprocess.Popen(arguments, env=cluster.get_environment()) as command:
        try:
            wait_until(lambda: get_uplink_shares(cluster, leader) == {0.01}, "the lower share")
            assert command.poll() is None
        finally:
            cluster.resume(*paused)
    assert command.returncode == 0
    assert get_job_status(cluster)["share_overrides"] == {"cluster": 0.01}
