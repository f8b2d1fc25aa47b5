"""Archives data on a local cluster, stops four holders of a stripe and verifies every byte."""

import argparse
import json
import os
import random
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import boto3
import botocore.config

BUCKET = "demo"
OBJECT_COUNT = 200
MIB = 1 << 20
OBJECT_SIZE_BYTES = MIB
CLIENT_THREAD_COUNT = 8
# Slow declared links make the link caps, and so the progress bar, visible on loopback.
CLUSTER_SHAPE = ["--racks", "8", "--nodes-per-rack", "4", "--uplink", "25Mbit/s"]


def generate_object(index: int) -> bytes:
    return random.Random(index).randbytes(OBJECT_SIZE_BYTES)


def create_s3_client(cluster: dict[str, Any]) -> Any:
    os.environ["AWS_EC2_METADATA_DISABLED"] = "true"
    return boto3.client(
        "s3",
        endpoint_url=cluster["endpoint"],
        aws_access_key_id=cluster["access_key"],
        aws_secret_access_key=cluster["secret_key"],
        region_name="us-east-1",
        config=botocore.config.Config(proxies={}),
    )


def upload_objects(s3: Any) -> None:
    def upload(index: int) -> None:
        s3.put_object(Bucket=BUCKET, Key=f"object-{index}", Body=generate_object(index))

    s3.create_bucket(Bucket=BUCKET)
    with ThreadPoolExecutor(CLIENT_THREAD_COUNT) as pool:
        list(pool.map(upload, range(OBJECT_COUNT)))


def verify_objects(s3: Any) -> None:
    def verify(index: int) -> None:
        body = s3.get_object(Bucket=BUCKET, Key=f"object-{index}")["Body"].read()
        if body != generate_object(index):
            raise SystemExit(f"wrong bytes in object-{index}")

    with ThreadPoolExecutor(CLIENT_THREAD_COUNT) as pool:
        list(pool.map(verify, range(OBJECT_COUNT)))


def measure_disk_bytes(cluster: dict[str, Any]) -> int:
    return sum(
        path.stat().st_blocks * 512
        for process in cluster["processes"]
        for path in Path(process["data_directory"]).glob("pieces/*/*")
    )


def run_demo(stripeline: Path, directory: Path) -> None:
    cluster = json.loads((directory / "cluster.json").read_text())
    os.environ["STRIPELINE_CONFIG"] = cluster["config"]
    s3 = create_s3_client(cluster)
    logical_bytes = OBJECT_COUNT * OBJECT_SIZE_BYTES

    print(f"== Uploading {logical_bytes // MIB} MiB through S3 at {cluster['endpoint']}")
    upload_objects(s3)
    bytes_before = measure_disk_bytes(cluster)

    print("== Archiving under a 30% share of each link")
    subprocess.run([stripeline, "archive", "run", "--older-than", "0s"], check=True)
    bytes_after = measure_disk_bytes(cluster)

    listing = subprocess.check_output([stripeline, "stripe", "list", "--json"])
    stripe = json.loads(listing)["stripes"][0]
    holders = [piece["node"] for piece in stripe["pieces"][:4]]
    print(f"== Stopping {', '.join(holders)}, which hold data of stripe {stripe['id']}")
    subprocess.run(
        [stripeline, "cluster", "down", "--dir", directory, "--only", *holders], check=True
    )

    print("== Reading every object")
    verify_objects(s3)
    print(f"All {logical_bytes // MIB} MiB read back exactly.")
    print(
        f"Space freed: {(bytes_before - bytes_after) / MIB:.0f} MiB; on disk"
        f" {bytes_before / logical_bytes:.2f}x before, {bytes_after / logical_bytes:.2f}x after."
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("stripeline", type=Path, help="the stripeline binary")
    stripeline = parser.parse_args().stripeline
    with tempfile.TemporaryDirectory(prefix="stripeline-demo-") as directory:
        try:
            print("== Starting a cluster of 32 nodes in 8 racks")
            subprocess.run(
                [stripeline, "cluster", "up", "--dir", directory, *CLUSTER_SHAPE], check=True
            )
            run_demo(stripeline, Path(directory))
        finally:
            print("== Stopping the cluster")
            subprocess.run([stripeline, "cluster", "down", "--dir", directory], check=True)


if __name__ == "__main__":
    main()
