"""Reads continue while a writer that restarted during its successor's takeover rejoins."""

from collections.abc import Callable
from pathlib import Path

from support.cluster import Cluster, wait_until
from support.metalog_cluster import VOTERS, MetalogCluster, run_metas

# A rejoin precedes the acknowledgement of the successor's first entry only in some takeovers.
RESTART_COUNT = 6
# No generation starts while `block_path` exists.
ETCD_SCRIPT = """#!/bin/sh
while [ -e {block_path} ]; do
  echo waiting > {block_path}.$$
  /bin/sleep 0.05
done
exec /usr/bin/etcd "$@"
"""


def verify_reads_during_rejoin(metas: MetalogCluster, block_path: Path) -> None:
    writer = metas.find_writer()
    block_path.touch()
    metas.kill(writer)
    metas.start(writer, wait=False)
    wait_until(lambda: list(block_path.parent.glob("block.*")), "a generation is starting")
    for name in VOTERS:
        if name != writer:
            wait_until(lambda name=name: metas.request(name, "/get/first")[0] == 200, "a read", 20)
    block_path.unlink()
    metas.wait_until_ready(*VOTERS)
    metas.put("last")
    for path in block_path.parent.glob("block.*"):
        path.unlink()


def test_reads_continue(create_cluster: Callable[..., Cluster], tmp_path: Path) -> None:
    block_path, program = tmp_path / "block", tmp_path / "etcd"
    program.write_text(ETCD_SCRIPT.format(block_path=block_path))
    program.chmod(0o755)
    with run_metas(create_cluster, settings=f'[meta]\netcd_program = "{program}"\n') as metas:
        for _ in range(RESTART_COUNT):
            verify_reads_during_rejoin(metas, block_path)
