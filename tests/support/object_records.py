"""Commits objects without writing their files, for tests that need very many blocks."""

import os
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor

from support.archival import BUCKET
from support.cluster import Cluster
from support.monitoring import list_names
from support.protobuf_wire import Message
from support.raw_rpc import call_meta, get_node_record
from support.s3 import KIB

GATEWAY = "gateway0"


def commit_objects(cluster: Cluster, keys: Iterable[str], blocks_per_object: int) -> None:
    """Sends a gateway's OpenWrite and CommitWrite for each key. `cluster` must have three nodes."""
    nodes = [get_node_record(cluster, name) for name in list_names(cluster, "node")]

    def create_block() -> Message:
        copies = [{1: os.urandom(16), 2: node.get(1, 0), 3: node[4]} for node in nodes]
        return {1: os.urandom(16), 2: 4 * KIB, 5: copies}

    def commit_object(key: str) -> None:
        write_id = os.urandom(16)
        blocks = [create_block() for _ in range(blocks_per_object)]
        locations = [{1: copy[1], 2: copy[2]} for block in blocks for copy in block[5]]
        requests: dict[str, Message] = {
            "OpenWriteRequest": {1: write_id, 2: locations},
            "CommitWriteRequest": {1: write_id, 2: BUCKET, 3: key, 4: blocks, 5: write_id.hex()},
        }
        for request_type, request in requests.items():
            code, response = call_meta(cluster, GATEWAY, request_type, request)
            assert code == 0, f"{request_type}: {response}"

    with ThreadPoolExecutor(4) as pool:
        list(pool.map(commit_object, keys))
