"""Upgrades a loaded cluster as docs/operations.md describes, and checks every answer.

    PYTHONPATH=tests /usr/bin/python3 tools/check_rolling_upgrade.py PREVIOUS/build/bin/stripeline
"""

import argparse
import functools
import subprocess
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from support.archival import get_share, run_job
from support.audit.client import BLOCK_SIZE, BUCKET, KEYS, Client, History, create_gateway_client
from support.audit.load import repeat_in_background, send_for_each_key
from support.cluster import Cluster, wait_until

CLIENT_COUNT = 4
# Time under load with each mix of versions.
STEP_DURATION_S = 2


def create_cluster(directory: Path) -> Cluster:
    cluster = Cluster(directory)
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


def try_job(cluster: Cluster, may_be_refused: bool) -> None:
    result = cluster.run("archive", "run", "--older-than", "0s", check=False)
    is_refused = "only with upgraded archivers" in result.stderr
    assert result.returncode == 0 or (may_be_refused and is_refused), result.stderr


def check_upgrade(cluster: Cluster, previous_binary: Path) -> None:
    def run_previous(*arguments: str | Path) -> None:
        command = [previous_binary, *arguments]
        subprocess.run(command, env=cluster.get_environment(), check=True, capture_output=True)

    run_previous("cluster", "up", "--dir", cluster.directory)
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
    run_previous("archive", "run", "--older-than", "0s")

    version = subprocess.check_output([previous_binary, "--version"], text=True)
    # From version 0.1.0, the nodes precede the gateways, and the metas refuse its jobs.
    is_initial_release = "0.1.0" in version.split()
    with repeat_in_background(create_load(list(gateways.values()), "metas")):
        for meta in cluster.list_processes("meta"):
            restart_processes(cluster, meta["name"])
        if is_initial_release:
            upgrade_nodes(cluster)
    # A load balancer takes each gateway out while it restarts.
    for name in gateways:
        others = [gateway for other, gateway in gateways.items() if other != name]
        job = functools.partial(try_job, cluster, may_be_refused=is_initial_release)
        with repeat_in_background([*create_load(others, name), job]):
            restart_processes(cluster, name)
    with repeat_in_background(create_load(list(gateways.values()), "archivers")):
        if not is_initial_release:
            upgrade_nodes(cluster)
        for archiver in cluster.list_processes("archiver"):
            restart_processes(cluster, archiver["name"])

    wait_until(lambda: "Upgrade" not in cluster.run("status").stdout, "the end of the upgrade")
    run_job(cluster)
    send_for_each_key(client, client.get_object)
    wait_until(lambda: "Redundancy full" in cluster.run("status").stdout, "full redundancy")
    print(cluster.run("status").stdout + cluster.run("fsck").stdout)
    operation_count = sum(len(history.operations[key]) for key in KEYS)
    print(f"operation_count={operation_count} failed_requests={history.failed_requests}")
    assert not (violations := history.list_violations()), violations
    # docs/s3.md allows one failure: a GET is truncated if its object is replaced or deleted.
    assert history.count_unexplained_failures() == 0, history.failed_requests
    assert cluster.list_crashes() == []


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("previous_binary", type=Path)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        cluster = create_cluster(Path(directory))
        try:
            check_upgrade(cluster, arguments.previous_binary.resolve())
        finally:
            cluster.stop()


if __name__ == "__main__":
    main()
