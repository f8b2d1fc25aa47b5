"""Times one connection that reads a whole archived block, with its node up and then down.

    PYTHONPATH=tests python3 benchmarks/decoded_stream.py [--block-mib 64] [--runs 3]

It prints the rows of compare_s3.py, whose own `decoded` rows read the short blocks of a small
cluster, and so measure the latency of a request.
"""

import argparse
import json
import tempfile
from pathlib import Path

from compare_s3 import Benchmark, Workload, run_stripeline

DATA_PIECE_COUNT = 10


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--block-mib", type=int, default=64)
    parser.add_argument("--runs", type=int, default=3)
    arguments = parser.parse_args()
    size = arguments.block_mib << 20
    workload = Workload("block", size, DATA_PIECE_COUNT, get_count=8, connection_count=1)
    with (
        tempfile.TemporaryDirectory() as directory,
        run_stripeline(Path(directory), is_https=False, pack_objects=False) as (cluster, server),
    ):
        benchmark = Benchmark("stripeline", server, row_pattern="", scale=1)
        cluster.create_s3_client().create_bucket(Bucket="bucket-block")
        benchmark.measure_row(
            "put", workload, "put", f"--size={size}", f"--objects={DATA_PIECE_COUNT}"
        )
        cluster.run("archive", "run", "--older-than=0s")
        read_arguments = (
            "get",
            f"--size={size}",
            "--objects=1",
            f"--requests={workload.get_count}",
        )
        benchmark.measure_row("archived", workload, *read_arguments)
        records = list(map(json.loads, cluster.run("block", "list", "--json").stdout.splitlines()))
        [extent] = next(record for record in records if record.get("key") == "object-000000000")[
            "extents"
        ]
        [copy] = next(record for record in records if record.get("id") == extent["block"])["copies"]
        cluster.stop(copy["node"])
        for _ in range(arguments.runs):
            benchmark.measure_row("decoded", workload, *read_arguments)


if __name__ == "__main__":
    main()
