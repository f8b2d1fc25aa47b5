"""Measures PUT latency while one disk of 20 hangs in fsync. The load is open-loop.

    PYTHONPATH=tests:lab /usr/bin/python3 benchmarks/hung_disk.py [--disks-per-node 4]
"""

import argparse
import contextlib
import os
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

from stripeline_lab.emulated_disk import DISK_PROGRAM_NAME, EmulatedDisk
from support.cluster import BINARY_DIRECTORY, Cluster
from support.objects import verify_objects

BUCKET = "uploads"
DISK_COUNT = 20
RACK_COUNT = 5
OBJECT_SIZE = 64 * 1024
PUTS_PER_S = 100
CLIENT_THREAD_COUNT = 128
DETECTION_S = 5


def measure_latencies(
    cluster: Cluster, disk: EmulatedDisk, fault_time_s: int, duration_s: int
) -> list[float]:
    """Returns the time of each PUT from its scheduled start. A failed PUT raises."""
    s3 = cluster.create_s3_client(max_pool_connections=CLIENT_THREAD_COUNT)
    s3.create_bucket(Bucket=BUCKET)
    objects = {str(index): os.urandom(OBJECT_SIZE) for index in range(duration_s * PUTS_PER_S)}

    def put_object(key: str, scheduled_time: float) -> float:
        s3.put_object(Bucket=BUCKET, Key=key, Body=objects[key])
        return time.monotonic() - scheduled_time

    start_time = time.monotonic()
    results = []
    with ThreadPoolExecutor(CLIENT_THREAD_COUNT) as pool:
        for index, key in enumerate(objects):
            scheduled_time = start_time + index / PUTS_PER_S
            time.sleep(max(0, scheduled_time - time.monotonic()))
            if index == fault_time_s * PUTS_PER_S:
                disk.set_fault("hang-sync")
            results.append(pool.submit(put_object, key, scheduled_time))
    latencies = [result.result() for result in results]
    verify_objects(s3, BUCKET, objects)
    assert "1 stalled" in cluster.run("status").stdout, "no write reached the hung disk"
    return latencies


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--disks-per-node", type=int, choices=(1, 2, 4), default=1)
    parser.add_argument("--before-s", type=int, default=5, help="load before the hang")
    parser.add_argument("--after-s", type=int, default=20, help="load after its first 5 s")
    arguments = parser.parse_args()
    node_count = DISK_COUNT // arguments.disks_per_node
    fault_time_s = arguments.before_s
    duration_s = fault_time_s + DETECTION_S + arguments.after_s
    phases = {
        "before": (0, fault_time_s),
        f"first {DETECTION_S} s of the hang": (fault_time_s, fault_time_s + DETECTION_S),
        f"after {DETECTION_S} s": (fault_time_s + DETECTION_S, duration_s),
    }
    with tempfile.TemporaryDirectory() as name, contextlib.ExitStack() as cleanup:
        node_disks: dict[str, list[Path]] = {}
        for index in range(DISK_COUNT):
            path = Path(name, f"disk{index}")
            disk = EmulatedDisk(
                BINARY_DIRECTORY / DISK_PROGRAM_NAME, path.with_suffix(".backing"), path
            )
            cleanup.callback(disk.unmount)
            disk.set_delayed(False)
            node, rack = divmod(index % node_count, RACK_COUNT)
            node_disks.setdefault(f"r{rack}n{node}", []).append(path)
        cluster = Cluster(
            Path(name, "cluster"),
            rack_count=RACK_COUNT,
            nodes_per_rack=node_count // RACK_COUNT,
            node_disks=node_disks,
            settings='[cluster]\nmax_block_size = "512KiB"',
        )
        cleanup.callback(cluster.stop)
        cleanup.callback(disk.set_fault, "none")
        cluster.start()
        latencies = measure_latencies(cluster, disk, fault_time_s, duration_s)
    for phase, (start_s, end_s) in phases.items():
        samples = latencies[start_s * PUTS_PER_S : end_s * PUTS_PER_S]
        print(f"{phase}: p99 {np.quantile(samples, 0.99):.3f} s, maximum {max(samples):.3f} s")


if __name__ == "__main__":
    main()
