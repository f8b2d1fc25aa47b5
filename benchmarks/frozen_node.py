"""Measures PUT latency while nodes freeze one after another.

    PYTHONPATH=tests python3 benchmarks/frozen_node.py --size=64KiB --objects=8000 --connections=8

The arguments go to s3_benchmark. Each of the 24 nodes in turn is stopped for three seconds.
"""

import contextlib
import itertools
import subprocess
import sys
import tempfile
from pathlib import Path

from support.cluster import BINARY_DIRECTORY, Cluster

FREEZE_S = 3


def measure_puts(cluster: Cluster) -> int:
    """Returns the exit status of s3_benchmark."""
    cluster.create_s3_client().create_bucket(Bucket="media")
    address = [f"--host={cluster.host}", f"--port={cluster.get_process('gateway0')['port']}"]
    command = [str(BINARY_DIRECTORY / "s3_benchmark"), "put", "--bucket=media", *address]
    client = subprocess.Popen(command + sys.argv[1:], env=cluster.get_environment())
    names = itertools.cycle(node["name"] for node in cluster.list_processes("node"))
    while client.poll() is None:
        cluster.pause(name := next(names))
        with contextlib.suppress(subprocess.TimeoutExpired):
            client.wait(FREEZE_S)
        cluster.resume(name)
    return client.returncode


def main() -> int:
    with tempfile.TemporaryDirectory() as directory:
        cluster = Cluster(Path(directory))
        try:
            cluster.start()
            return measure_puts(cluster)
        finally:
            cluster.stop()


if __name__ == "__main__":
    sys.exit(main())
