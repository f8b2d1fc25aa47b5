"""Upgrades a loaded cluster as docs/deployment.md describes, and checks every answer."""

import functools
import time
from collections.abc import Callable
from typing import Any

from support.archival import get_share, run_job
from support.audit.client import BLOCK_SIZE, BUCKET, KEYS, Client, History, create_gateway_client
from support.audit.load import repeat_in_background, send_for_each_key
from support.cluster import Cluster, wait_until
from support.delivery import send_unsigned
from support.monitoring import wait_for_writer
from support.old_release import run_old_binary
from support.s3 import expect_error

CLIENT_COUNT = 4
# Time under load with each mix of versions.
STEP_DURATION_S = 2


def start_old_cluster(create_cluster: Callable[..., Cluster]) -> Cluster:
    cluster = create_cluster(start=False)
    settings = f"""
        [cluster]
        max_block_size = {BLOCK_SIZE}
        [archive]
        link_share = {get_share(2e6)}
        [[gateways]]
        name = "gateway1"
        host = "{cluster.host}"
        port = 6996"""
    cluster.initialize(rack_count=6, nodes_per_rack=4, settings=settings)
    run_old_binary(cluster, "cluster", "up", "--dir", cluster.directory)
    return cluster


def restart_processes(cluster: Cluster, *names: str) -> None:
    print("upgrading", *names, flush=True)
    cluster.stop(*names)
    cluster.start(*names)
    time.sleep(STEP_DURATION_S)


def upgrade_nodes(cluster: Cluster) -> None:
    nodes = cluster.list_processes("node")
    for rack in sorted({node["rack"] for node in nodes}):
        restart_processes(cluster, *(node["name"] for node in nodes if node["rack"] == rack))


def get_cluster_version(cluster: Cluster) -> int:
    return cluster.run_json("status")["cluster_version"]


def check_access_features_wait(cluster: Cluster, s3: Any) -> None:
    """An old gateway would take a restricted key for a full one."""
    refusal = cluster.run("key", "create", "--allow", "put", check=False)
    assert refusal.returncode != 0 and "in every process" in refusal.stderr
    with expect_error("NotImplemented"):
        s3.put_object(Bucket=BUCKET, Key="public", ACL="public-read")
    with expect_error("NotImplemented"):
        s3.put_object_acl(Bucket=BUCKET, Key="public", ACL="private")
    assert send_unsigned(cluster, f"/{BUCKET}/public").status_code == 403


def check_old_processes_are_refused(cluster: Cluster) -> None:
    voter = "meta1" if wait_for_writer(cluster) == "meta0" else "meta0"
    for name in ("r0n0", "gateway1", voter):
        cluster.stop(name)
        arguments = ("--dir", cluster.directory, "--timeout=0s", "--only", name)
        run_old_binary(cluster, "cluster", "up", *arguments, check=False)
        cause = "this build reads at most 2" if name == voter else "runs an earlier version"
        wait_until(lambda: cause in cluster.read_log(name), f"the refusal of {name}")
        restart_processes(cluster, name)
    assert "runs an earlier version" in run_old_binary(cluster, "key", "list", check=False).stderr


def test_cluster_serves_throughout(create_cluster: Callable[..., Cluster]) -> None:
    cluster = start_old_cluster(create_cluster)
    history = History()
    gateways = {
        process["name"]: create_gateway_client(
            cluster.get_summary(), f"http://{cluster.host}:{process['port']}"
        )
        for process in cluster.list_processes("gateway")
    }

    def create_load(endpoints: list[Any], phase: str) -> list[Callable[[], object]]:
        return [
            Client(endpoints, history, f"{phase}/{index}").send_random_request
            for index in range(CLIENT_COUNT)
        ]

    client = Client(list(gateways.values()), history, "load")
    gateways["gateway0"].create_bucket(Bucket=BUCKET)
    send_for_each_key(client, client.put_object)
    run_old_binary(cluster, "archive", "run", "--older-than", "0s")
    check_access_features_wait(cluster, gateways["gateway0"])

    with repeat_in_background(create_load(list(gateways.values()), "metas")):
        for meta in cluster.list_processes("meta"):
            restart_processes(cluster, meta["name"])
    job = functools.partial(run_old_binary, cluster, "archive", "run", "--older-than", "0s")
    # A load balancer takes each gateway out while it restarts.
    for name in gateways:
        others = [gateway for other, gateway in gateways.items() if other != name]
        with repeat_in_background([*create_load(others, name), job]):
            restart_processes(cluster, name)
        check_access_features_wait(cluster, gateways[name])
    with repeat_in_background([*create_load(list(gateways.values()), "nodes"), job]):
        upgrade_nodes(cluster)
    with repeat_in_background(create_load(list(gateways.values()), "archivers")):
        for archiver in cluster.list_processes("archiver"):
            assert get_cluster_version(cluster) == 2
            restart_processes(cluster, archiver["name"])
        wait_until(lambda: get_cluster_version(cluster) == 3, "the new cluster version")

    assert "Upgrade" not in cluster.run("status").stdout
    run_job(cluster)
    send_for_each_key(client, client.get_object)
    wait_until(lambda: "Redundancy full" in cluster.run("status").stdout, "full redundancy")
    print(cluster.run("status").stdout + cluster.run("fsck").stdout)
    operation_count = sum(len(history.operations[key]) for key in KEYS)
    print(f"operation_count={operation_count} failed_requests={history.failed_requests}")
    assert not (violations := history.list_violations()), violations
    # docs/s3.md allows one failure: a GET is truncated if its object is replaced or deleted.
    assert history.count_unexplained_failures() == 0, history.failed_requests
    check_old_processes_are_refused(cluster)
