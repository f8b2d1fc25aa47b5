"""Each thread of a gateway connected to every node: 5.8 million connections in a large cluster."""

import contextlib
from pathlib import Path

from support.cluster import Cluster, wait_until
from support.objects import upload_objects, verify_objects
from support.s3 import KIB, create_bucket

THREAD_COUNT = 32
MAX_READ_CONNECTION_COUNT = 128


def list_connected_node_ports(cluster: Cluster) -> list[int]:
    """Returns the port of a node once for each connection that the gateway has to it."""
    process = Path(f"/proc/{cluster.get_process('gateway0')['pid']}")
    sockets = set()
    for path in (process / "fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            sockets.add(path.readlink().name)
    rows = [line.split() for line in (process / "net/tcp").read_text().splitlines()[1:]]
    ports = {row[9]: int(row[2].split(":")[1], 16) for row in rows}
    node_ports = {node["port"] for node in cluster.list_processes("node")}
    return [
        port
        for inode, port in ports.items()
        if port in node_ports and f"socket:[{inode}]" in sockets
    ]


def test_threads_share_connections_that_open_with_the_first_requests(create_cluster) -> None:
    cluster = create_cluster(settings=f"[gateway]\nthreads = {THREAD_COUNT}")
    node_count = len(cluster.list_processes("node"))
    assert list_connected_node_ports(cluster) == []

    s3 = cluster.create_s3_client()
    bucket = create_bucket(s3)
    objects = upload_objects(s3, bucket, [KIB])
    wait_until(
        lambda: len(set(list_connected_node_ports(cluster))) == node_count,
        "connections to the nodes that have had no request",
    )
    objects |= upload_objects(s3, bucket, [200 * KIB] * 200, prefix="more-")
    for _ in range(THREAD_COUNT):
        verify_objects(cluster.create_s3_client(), bucket, dict(list(objects.items())[:20]))
    assert len(list_connected_node_ports(cluster)) <= MAX_READ_CONNECTION_COUNT + node_count
