"""Migrates a store with rclone into a cluster that is little larger, and prints a JSON line.

    PYTHONPATH=tests python3 benchmarks/migration.py --size-mib 2000 [--weed PATH]

It follows docs/migration.md. The source is SeaweedFS or, without `--weed`, a directory. After a
third of the bytes, rclone and the archivers are killed and started again.
"""

import argparse
import contextlib
import json
import math
import random
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

from support.cluster import Cluster, wait_until
from support.s3 import KIB, MIB
from support.s3_peers import run_seaweedfs
from support.storage import get_space, wait_until_settled

RACK_COUNT = 8
NODES_PER_RACK = 2
COPY = "copy --metadata --checksum --transfers 32 --s3-storage-class STANDARD_IA"
CLEANUP = "backend cleanup -o max-age=0s new:media"


def create_files(directory: Path, total_bytes: int) -> None:
    """Writes photos, and videos with 70% of the bytes."""
    generator = random.Random(1)
    directory.mkdir()
    kinds = (("photo", 0.3, 8 * KIB, 400 * KIB), ("video", 0.7, MIB, total_bytes // 50 + MIB))
    for name, fraction, min_size, max_size in kinds:
        remaining_bytes = int(fraction * total_bytes)
        while remaining_bytes > 0:
            size = int(math.exp(generator.uniform(math.log(min_size), math.log(max_size))))
            contents = generator.randbytes(min(size, remaining_bytes))
            (directory / f"{name}-{remaining_bytes}").write_bytes(contents)
            remaining_bytes -= size


def format_remote(name: str, endpoint: str, access_key: str, secret_key: str) -> str:
    return (
        f"[{name}]\ntype = s3\nprovider = Other\nendpoint = {endpoint}\n"
        f"access_key_id = {access_key}\nsecret_access_key = {secret_key}\n"
    )


def migrate(
    cluster: Cluster, rclone: list[str], source: str, total_bytes: int, final_wait_s: float
) -> dict[str, Any]:
    environment = cluster.get_environment()
    command = [*rclone, *COPY.split(), "--order-by=size,desc", "--retries=1", source, "new:media"]
    start_time = time.monotonic()
    with subprocess.Popen(command, env=environment) as process:
        try:
            wait_until(lambda: get_space(cluster)["object_bytes"] > total_bytes / 3, "a third")
        finally:
            process.kill()
    cluster.stop("archiver0", "archiver1")
    cluster.start()
    subprocess.check_call([*rclone, *CLEANUP.split()], env=environment)
    if subprocess.call(command, env=environment) != 0:
        sys.exit(f"rclone failed: space={get_space(cluster)}")
    elapsed_s = time.monotonic() - start_time
    subprocess.check_call([*rclone, "check", "--download", source, "new:media"], env=environment)
    wait_until(lambda: get_space(cluster)["stripe_count"], "the first stripe")
    time.sleep(final_wait_s)
    wait_until_settled(cluster)
    space = get_space(cluster)
    assert space["object_bytes"] == total_bytes, space
    return {
        "elapsed_s": round(elapsed_s, 1),
        "object_count": space["object_count"],
        "refused_request_count": cluster.read_log("gateway0").count(" failed: request_id="),
        "round_count": sum(
            cluster.read_log(name).count("Archiving STANDARD_IA uploads: ")
            for name in ("archiver0", "archiver1")
        ),
        "parity_ratio": round(space["parity_bytes"] / space["archived_bytes"], 3),
        "backlog_block_count": space["backlog_block_count"],
        "footprint": round(space["live_copy_bytes"] / total_bytes, 3),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--size-mib", type=int, default=2000)
    parser.add_argument("--capacity-factor", type=float, default=1.6, help="disks / source")
    parser.add_argument("--link-share", type=float, default=0.3, help="of 10 Gbit/s")
    parser.add_argument("--weed", type=Path, help="the SeaweedFS executable")
    parser.add_argument("--final-wait", type=float, default=0, help="seconds, for the last round")
    arguments = parser.parse_args()
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        create_files(files := directory / "files", arguments.size_mib * MIB)
        total_bytes = sum(path.stat().st_size for path in files.iterdir())
        capacity = int(arguments.capacity_factor * total_bytes / RACK_COUNT / NODES_PER_RACK)
        cluster = Cluster(
            directory / "cluster",
            rack_count=RACK_COUNT,
            nodes_per_rack=NODES_PER_RACK,
            settings=f"[archive]\nlink_share = {arguments.link_share}",
            node_settings=f'capacity = "{capacity}B"',
        )
        stack.callback(cluster.stop)
        cluster.start()
        summary = cluster.get_summary()
        keys = (summary["access_key"], summary["secret_key"])
        remotes = format_remote("new", summary["endpoint"], *keys)
        config_path = directory / "rclone.conf"
        config_path.write_text(remotes)
        rclone = ["/usr/bin/rclone", f"--config={config_path}", "--s3-upload-cutoff=16M"]
        source = str(files)
        if arguments.weed:
            (directory / "weed").mkdir()
            peer = stack.enter_context(run_seaweedfs(directory / "weed", arguments.weed.resolve()))
            endpoint = f"http://{peer.host}:{peer.port}"
            config_path.write_text(
                remotes + format_remote("old", endpoint, peer.access_key, peer.secret_key)
            )
            source = "old:media"
            subprocess.check_call([*rclone, "move", files, source], env=cluster.get_environment())
        print(json.dumps(migrate(cluster, rclone, source, total_bytes, arguments.final_wait)))


if __name__ == "__main__":
    main()
