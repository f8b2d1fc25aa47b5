"""A node restarts between the sync of a PUT's block and the commit of the PUT."""

import os
from pathlib import Path

import pytest

from support.cluster import wait_until
from support.s3 import RawRequest, connect_to_gateway, create_bucket, read_object
from support.storage import list_blocks, list_piece_files

BLOCK_BYTES = 2 * 1024 * 1024


@pytest.mark.parametrize("is_rolled_back", [False, True])
def test_a_copy_counts_only_if_it_is_still_complete(create_cluster, is_rolled_back: bool) -> None:
    cluster = create_cluster(
        nodes_per_rack=1, pack_objects=False, settings='[cluster]\nmax_block_size = "2MiB"'
    )
    s3 = cluster.create_s3_client()
    bucket = create_bucket(s3)
    body = os.urandom(BLOCK_BYTES + 1)
    headers = {"Content-Length": str(len(body)), "Connection": "close"}

    def list_complete_files() -> list[Path]:
        return [path for path in list_piece_files(cluster) if path.stat().st_size > BLOCK_BYTES]

    with connect_to_gateway(cluster) as connection:
        connection.sendall(RawRequest(cluster, "PUT", f"/{bucket}/key", headers).header + body[:-1])
        wait_until(lambda: len(list_complete_files()) == 3, "the copies of the first block")
        path = list_complete_files()[0]
        node = path.relative_to(cluster.directory).parts[0]
        cluster.stop(node)
        if is_rolled_back:
            os.truncate(path, BLOCK_BYTES // 2)
        pass_count = cluster.read_log(node).count("reconciled: ")
        cluster.start(node)
        wait_until(lambda: cluster.read_log(node).count("reconciled: ") > pass_count, "a reconcile")
        connection.sendall(body[-1:])
        status_code = int(connection.makefile("rb").readline().split()[1])

    assert status_code in ((200, 503) if is_rolled_back else (200,))
    if status_code == 200:
        files = [copy["file"] for block in list_blocks(cluster) for copy in block["copies"]]
        assert sum(os.path.getsize(file) > BLOCK_BYTES for file in files) == 3
        assert read_object(s3, bucket, "key") == body
