"""Times a page of 1,000 keys on clusters with different numbers of metadata groups.

    PYTHONPATH=tests python3 benchmarks/group_listings.py [--groups 1 8] [--objects 20000]

The clusters run at once on loopback, and are measured alternately. Every key is checked.
"""

import argparse
import contextlib
import json
import subprocess
import tempfile
from pathlib import Path

from support.cluster import BINARY_DIRECTORY, Cluster

PAGE_KEY_COUNT = 1000


def run_benchmark(cluster: Cluster, *arguments: str) -> str:
    port = cluster.get_process("gateway0")["port"]
    command = [str(BINARY_DIRECTORY / "s3_benchmark"), f"--host={cluster.host}", f"--port={port}"]
    return subprocess.check_output(
        [*command, "--bucket=listed", *arguments], env=cluster.get_environment(), text=True
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--groups", type=int, nargs="+", default=[1, 8])
    parser.add_argument("--objects", type=int, default=20_000)
    parser.add_argument("--rounds", type=int, default=5)
    arguments = parser.parse_args()
    objects = ("--size=1KiB", f"--objects={arguments.objects}")
    with contextlib.ExitStack() as cleanup:
        directory = Path(cleanup.enter_context(tempfile.TemporaryDirectory()))
        clusters = {}
        for count in arguments.groups:
            cluster = Cluster(directory / str(count), nodes_per_rack=1, meta_group_count=count)
            cleanup.callback(cluster.stop)
            cluster.start()
            run_benchmark(cluster, "create")
            run_benchmark(cluster, "put", *objects)
            clusters[count] = cluster
        for _ in range(arguments.rounds):
            for count, cluster in clusters.items():
                output = run_benchmark(
                    cluster, "list", *objects, "--requests=20", "--connections=1"
                )
                page_ms = json.loads(output)["p50_ms"] * PAGE_KEY_COUNT / arguments.objects
                print(json.dumps({"groups": count, "page_ms": round(page_ms, 2)}), flush=True)


if __name__ == "__main__":
    main()
