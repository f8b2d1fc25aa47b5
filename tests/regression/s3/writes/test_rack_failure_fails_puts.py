"""PUTs continue on two of three racks while `meta` has the nodes of the third as alive."""

import os
from collections.abc import Callable

import pytest

from stripeline_lab.linux import run_command
from support.archival import BUCKET
from support.cluster import Cluster
from support.objects import verify_objects
from support.raw_s3 import RawS3Client
from support.s3 import KIB, MIB

NODES_PER_RACK = 12  # More than the attempts of a write.


@pytest.mark.usefixtures("start_namespace_cluster")  # Confines the nftables rule.
@pytest.mark.parametrize("action", ["reject with tcp reset", "drop"])
def test_puts_avoid_unreachable_rack(start_cluster: Callable[..., Cluster], action: str) -> None:
    cluster = start_cluster(nodes_per_rack=NODES_PER_RACK)
    ports = ", ".join(
        str(cluster.get_process(f"r0n{index}")["port"]) for index in range(NODES_PER_RACK)
    )
    commands = [
        "add table ip faults",
        "add chain ip faults ports { type filter hook input priority 0; }",
        f"add rule ip faults ports tcp dport {{ {ports} }} {action}",
    ]
    run_command(["nft", "; ".join(commands)])
    bodies = {"packed": os.urandom(KIB), "dedicated": os.urandom(3 * MIB)}
    for key, body in bodies.items():
        RawS3Client(cluster).send_checked("PUT", f"/{BUCKET}/{key}", body)
    verify_objects(cluster.create_s3_client(), BUCKET, bodies)
