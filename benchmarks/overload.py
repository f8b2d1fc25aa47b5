"""Measures whether an overload ends when its cause does.

    PYTHONPATH=tests python3 benchmarks/overload.py [--pause gateway0] [--cores 4]

Clients with a short timeout retry until they succeed, while an archival job runs. The cluster is
confined to `--cores` cores, and the clients use the others. Prints the goodput of each second.
"""

import argparse
import asyncio
import collections
import concurrent.futures
import os
import random
import resource
import tempfile
import time
import urllib.parse
from pathlib import Path

from support.archival import create_slow_topology, start_job, upload_blocks
from support.cluster import Cluster

PROCESS_COUNT = 6
TIMEOUT_S = 0.5
RETRY_DELAY_S = 0.05
# Recovery is the first of these many seconds that average 90% of the normal goodput and each have
# half of it. The normal goodput is that of as many seconds before the pause.
WINDOW_S = 5
OBJECT_COUNT = 200


async def fetch(url: str, expected_body: bytes) -> bool:
    parts = urllib.parse.urlsplit(url)
    reader, writer = await asyncio.open_connection(parts.hostname, parts.port, limit=2**21)
    try:
        writer.write(
            f"GET {parts.path}?{parts.query} HTTP/1.1\r\nHost: {parts.netloc}\r\n\r\n".encode()
        )
        if b" 200 " not in (await reader.readuntil(b"\r\n\r\n"))[:13]:
            return False
        assert await reader.readexactly(len(expected_body)) == expected_body
        return True
    finally:
        writer.transport.abort()


async def run_client(
    objects: list[tuple[str, bytes]],
    interval_s: float,
    start: float,
    duration_s: int,
    counts: collections.Counter[int],
) -> None:
    delay_s = random.expovariate(1 / interval_s)
    while time.monotonic() + delay_s < start + duration_s:
        await asyncio.sleep(delay_s)
        delay_s = RETRY_DELAY_S
        try:
            if await asyncio.wait_for(fetch(*random.choice(objects)), TIMEOUT_S):
                counts[int(time.monotonic() - start)] += 1
                delay_s = random.expovariate(1 / interval_s)
        except (OSError, asyncio.IncompleteReadError):
            continue


def run_clients(
    objects: list[tuple[str, bytes]], arguments: argparse.Namespace, start: float
) -> collections.Counter[int]:
    """Returns the number of successful requests in each second."""
    random.seed()
    counts: collections.Counter[int] = collections.Counter()

    async def run_all() -> None:
        interval_s = arguments.clients / arguments.rate
        await asyncio.gather(
            *(
                run_client(objects, interval_s, start, sum(arguments.seconds), counts)
                for _ in range(arguments.clients // PROCESS_COUNT)
            )
        )

    asyncio.run(run_all())
    return counts


def measure_goodput(cluster: Cluster, arguments: argparse.Namespace) -> list[int]:
    upload_blocks(cluster, [2**20] * arguments.cold_mib)
    bodies = upload_blocks(cluster, [arguments.object_size] * OBJECT_COUNT, bucket="hot")
    s3 = cluster.create_s3_client()
    objects = [
        (s3.generate_presigned_url("get_object", {"Bucket": "hot", "Key": key}), body)
        for key, body in bodies.items()
    ]
    start_job(cluster, "--bucket", "cold")
    start = time.monotonic()
    with concurrent.futures.ProcessPoolExecutor(PROCESS_COUNT) as pool:
        futures = [
            pool.submit(run_clients, objects, arguments, start) for _ in range(PROCESS_COUNT)
        ]
        time.sleep(max(start + arguments.seconds[0] - time.monotonic(), 0))
        cluster.pause(*arguments.pause)
        time.sleep(max(start + sum(arguments.seconds[:2]) - time.monotonic(), 0))
        cluster.resume(*arguments.pause)
        results = [future.result() for future in futures]
    return [sum(counts[second] for counts in results) for second in range(sum(arguments.seconds))]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cores", type=int, default=4)
    parser.add_argument("--rate", type=float, default=600, help="requests a second")
    parser.add_argument("--object-size", type=int, default=2**18)
    parser.add_argument("--pause", nargs="+", default=["gateway0"])
    parser.add_argument("--clients", type=int, default=3000)
    parser.add_argument("--cold-mib", type=int, default=600, help="what the job archives")
    parser.add_argument(
        "--seconds", type=int, nargs=3, default=[12, 10, 20], help="before, of and after the pause"
    )
    arguments = parser.parse_args()
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    cores = sorted(os.sched_getaffinity(0))
    with tempfile.TemporaryDirectory() as directory:
        cluster = Cluster(Path(directory), **create_slow_topology())
        try:
            os.sched_setaffinity(0, cores[: arguments.cores])
            cluster.start()
            os.sched_setaffinity(0, cores[arguments.cores :] or cores)
            goodput = measure_goodput(cluster, arguments)
        finally:
            cluster.stop()
    before = goodput[: arguments.seconds[0]][-WINDOW_S:]
    normal, after = sum(before) / len(before), goodput[sum(arguments.seconds[:2]) :]
    assert normal > 0, "no request succeeded before the pause"
    recovery_s = next(
        (
            second + 1
            for second in range(len(after) - WINDOW_S + 1)
            if sum(after[second : second + WINDOW_S]) >= 0.9 * WINDOW_S * normal
            and min(after[second : second + WINDOW_S]) >= normal / 2
        ),
        None,
    )
    print(f"before: {normal:.0f}/s; after the pause: {after}; recovery_s={recovery_s}")


if __name__ == "__main__":
    main()
