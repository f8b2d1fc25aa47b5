"""Measures what the outage of one metadata group costs the keys of each group; prints JSON lines.

    PYTHONPATH=tests python3 benchmarks/group_outage.py [--seconds 20] [--down-group 0] [--pause]

Each group's keys get a GET or a PUT of 4 KiB every 20 ms, timed from its scheduled start, and every
answer is checked. Once a second, a client also asks for a bucket that does not exist. The phases
are `before`, `down`, `node-down`, in which a storage node fails as well, and `after`.
"""

import argparse
import itertools
import json
import os
import random
import tempfile
import time
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path

from support.cluster import Cluster, list_group_voters
from support.meta_groups import generate_keys
from support.raw_s3 import RawS3Client

GROUP_COUNT = 3
BUCKET = "media"
INTERVAL_S = 0.02
TIMEOUT_S = 5.0
STORED_KEY_COUNT = 100


class Workload:
    def __init__(self, cluster: Cluster) -> None:
        self._client = RawS3Client(cluster)
        self._client.send_checked("PUT", f"/{BUCKET}/")
        self._new_keys = [
            generate_keys(BUCKET, "key", group, GROUP_COUNT) for group in range(GROUP_COUNT)
        ]
        self._stored_keys = [
            list(itertools.islice(keys, STORED_KEY_COUNT)) for keys in self._new_keys
        ]
        self._bodies = {key: os.urandom(4096) for keys in self._stored_keys for key in keys}
        for key, body in self._bodies.items():
            self._client.send_checked("PUT", f"/{BUCKET}/{key}", body)

    def _measure_request(self, method: str, key: str, start_time: float) -> float | None:
        """Returns the latency, or None after a failure."""
        body = os.urandom(4096) if method == "PUT" else b""
        response = self._client.send_request(method, f"/{BUCKET}/{key}", body, timeout_s=TIMEOUT_S)
        if response.status_code != 200:
            assert response.status_code != 404, key
            return None
        assert method == "PUT" or response.body == self._bodies[key], key
        return time.monotonic() - start_time

    def run_phase(self, phase: str, duration_s: float) -> None:
        results: dict[tuple[int, str], list[Future[float | None]]] = {}
        with ThreadPoolExecutor(1000) as pool:
            first_time = time.monotonic()
            for tick in range(round(duration_s / INTERVAL_S)):
                start_time = first_time + tick * INTERVAL_S
                time.sleep(max(0, start_time - time.monotonic()))
                method = "PUT" if tick % 2 else "GET"
                for group in range(GROUP_COUNT):
                    key = (
                        next(self._new_keys[group])
                        if tick % 2
                        else random.choice(self._stored_keys[group])
                    )
                    future = pool.submit(self._measure_request, method, key, start_time)
                    results.setdefault((group, method), []).append(future)
                if tick % 50 < 2:
                    pool.submit(
                        self._client.send_request, method, f"/absent/{tick}", timeout_s=TIMEOUT_S
                    )
        for (group, method), futures in sorted(results.items()):
            latencies = sorted(filter(None, (future.result() for future in futures)))
            row = {"phase": phase, "group": group, "method": method, "count": len(futures)}
            row["failed_count"] = len(futures) - len(latencies)
            for name, fraction in (
                [("p50_ms", 0.5), ("p99_ms", 0.99), ("max_ms", 1)] if latencies else []
            ):
                row[name] = round(1e3 * latencies[round(fraction * (len(latencies) - 1))], 1)
            print(json.dumps(row), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seconds", type=float, default=20, help="of each phase")
    parser.add_argument("--down-group", type=int, default=0, choices=range(GROUP_COUNT))
    parser.add_argument(
        "--pause", action="store_true", help="stop the voters without resetting connections"
    )
    arguments = parser.parse_args()
    voters = list_group_voters(arguments.down_group)
    with tempfile.TemporaryDirectory() as directory:
        cluster = Cluster(
            Path(directory), rack_count=4, nodes_per_rack=2, meta_group_count=GROUP_COUNT
        )
        try:
            cluster.start()
            workload = Workload(cluster)
            workload.run_phase("before", arguments.seconds)
            (cluster.pause if arguments.pause else cluster.stop)(*voters)
            workload.run_phase("down", arguments.seconds)
            cluster.stop("r0n0")
            workload.run_phase("node-down", arguments.seconds)
            if arguments.pause:
                cluster.resume(*voters)
            cluster.start()
            workload.run_phase("after", arguments.seconds)
        finally:
            cluster.stop()


if __name__ == "__main__":
    main()
