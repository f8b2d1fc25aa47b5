"""The main job as a user runs it: start, upload, archive, lose nodes, restart, read."""

import json
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from support.cluster import STRIPELINE, Cluster
from support.objects import upload_objects, verify_objects
from support.storage import list_piece_files

KIB = 1024
BUCKET = "media"


def download_with_aws_cli(cluster: Cluster, key: str) -> bytes:
    endpoint = cluster.get_summary()["endpoint"]
    command = ["/usr/bin/aws", "--endpoint-url", endpoint, "s3", "cp", f"s3://{BUCKET}/{key}", "-"]
    return subprocess.check_output(command, env=cluster.get_environment())


def measure_piece_bytes(cluster: Cluster) -> int:
    return sum(path.stat().st_size for path in list_piece_files(cluster))


def test_objects_stay_exact_through_archival_losses_and_restart(create_cluster) -> None:
    cluster = create_cluster(uplink="20Mbit/s", settings='[cluster]\nmax_block_size = "256KiB"')
    s3 = cluster.create_s3_client()
    s3.create_bucket(Bucket=BUCKET)
    objects = upload_objects(s3, BUCKET, [256 * KIB] * 190 + [2560 * KIB])
    multi_block_key = max(objects)
    logical_bytes = sum(map(len, objects.values()))

    def verify_with_both_clients() -> None:
        verify_objects(cluster.create_s3_client(), BUCKET, objects)
        assert download_with_aws_cli(cluster, multi_block_key) == objects[multi_block_key]

    verify_with_both_clients()
    assert measure_piece_bytes(cluster) >= 3 * logical_bytes

    with ThreadPoolExecutor(1) as pool:
        job = pool.submit(cluster.run, "archive", "run", "--older-than", "0s")
        while not job.done():
            verify_with_both_clients()
        job.result()

    verify_with_both_clients()
    stripes = cluster.run_json("stripe", "list")["stripes"]
    assert len(stripes) == 20
    assert measure_piece_bytes(cluster) <= 1.45 * logical_bytes

    cluster.stop(*(piece["node"] for piece in stripes[0]["pieces"][:4]))
    verify_with_both_clients()

    cluster.stop()
    cluster.start()
    verify_with_both_clients()


def test_cluster_up_creates_reports_and_stops_a_cluster(tmp_path: Path) -> None:
    def run_cluster_command(*arguments: str) -> dict:
        command = [STRIPELINE, "cluster", *arguments, "--dir", tmp_path, "--json"]
        return json.loads(subprocess.check_output(command))

    try:
        summary = run_cluster_command("up", "--racks", "3", "--nodes-per-rack", "2")
        assert summary == json.loads((tmp_path / "cluster.json").read_text())
        roles = [process["role"] for process in summary["processes"]]
        assert (roles.count("node"), roles.count("meta"), roles.count("gateway")) == (6, 5, 1)
        assert all(Path(f"/proc/{process['pid']}").exists() for process in summary["processes"])
        assert summary["secret_key"] in (tmp_path / "env").read_text()
    finally:
        summary = run_cluster_command("down")
    assert all(process["pid"] is None for process in summary["processes"])
