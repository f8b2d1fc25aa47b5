"""A wrong wall clock on one machine changes no record and refuses no request."""

import subprocess
import time
from pathlib import Path

import pytest

from support.archival import BLOCK_SIZE, BUCKET, run_job, upload_blocks
from support.cluster import Cluster, wait_until
from support.fake_clock import FakeClock
from support.monitoring import get_status_line, list_names
from support.objects import verify_objects
from support.s3 import read_object

# Far below the clock errors, and far above any delay of the test.
MAX_TIMESTAMP_ERROR_S = 3600
UPLOAD_EXPIRY_S = 8
DAY_S = 86400


def check_writes(cluster: Cluster) -> None:
    s3 = cluster.create_s3_client()
    s3.put_object(Bucket=BUCKET, Key="probe", Body=b"probe")
    modified_at = s3.head_object(Bucket=BUCKET, Key="probe")["LastModified"]
    assert abs(modified_at.timestamp() - time.time()) < MAX_TIMESTAMP_ERROR_S
    s3.delete_object(Bucket=BUCKET, Key="probe")


def reissue_from_now(path: Path) -> None:
    """Gives a certificate a start time near its issue, as version 0.1.0 did."""
    command = ["openssl", "x509", "-copy_extensions", "copy", "-days", "3650"]
    request = subprocess.check_output(
        [*command, "-x509toreq", "-in", path, "-key", path.with_suffix(".key")]
    )
    signer = ["-key", "ca.key"] if path.stem == "ca" else ["-CA", "ca.crt", "-CAkey", "ca.key"]
    path.write_bytes(
        subprocess.check_output([*command, "-req", *signer], input=request, cwd=path.parent)
    )


def fake_writer_clock(cluster: Cluster, directory: Path) -> tuple[str, FakeClock]:
    """Restarts every voter with a fake clock, and returns the writer's name and clock."""
    clocks = {f"meta{index}": FakeClock(cluster, directory / f"meta{index}") for index in range(5)}
    for name, clock in clocks.items():
        clock.restart(name)
    writer = next(meta["name"] for meta in cluster.run_json("status")["metas"] if meta["leader"])
    return writer, clocks[writer]


@pytest.mark.parametrize(("offset_days", "cause"), [(-400, "not yet valid"), (4000, "expired")])
def test_writer_with_a_clock_outside_the_validity_of_the_certificates(
    create_cluster, tmp_path: Path, offset_days: int, cause: str
) -> None:
    cluster = create_cluster(start=False, rack_count=3, nodes_per_rack=1)
    for path in (cluster.directory / "certs").glob("*.crt"):
        reissue_from_now(path)
    cluster.start()
    objects = upload_blocks(cluster, [BLOCK_SIZE] * 10)
    writer, writer_clock = fake_writer_clock(cluster, tmp_path)
    # These run no etcd, so a clock that is behind does not affect them.
    other_clock = FakeClock(cluster, tmp_path / "others")
    other_clock.set_offset(-400 * DAY_S)
    other_clock.restart("gateway0", "r0n0")

    writer_clock.set_offset(offset_days * DAY_S)
    wait_until(lambda: f"{cause} by this machine's clock" in cluster.read_log(writer), "the exit")
    check_writes(cluster)
    cluster.run("stripe", "list")

    writer_clock.set_offset(0)
    writer_clock.restart(writer)
    verify_objects(cluster.create_s3_client(), BUCKET, objects)


def test_writer_with_a_wrong_clock(cluster: Cluster, tmp_path: Path) -> None:
    objects = upload_blocks(cluster, [BLOCK_SIZE] * 10)
    writer, clock = fake_writer_clock(cluster, tmp_path)

    # The second step is the ten minutes after which stored results are forgotten.
    for offset in (DAY_S, DAY_S + 1200, 0, -DAY_S // 2, 0):
        clock.set_offset(offset)
        deadline = time.monotonic() + 2.5
        while time.monotonic() < deadline:
            check_writes(cluster)
            time.sleep(0.2)
    assert "wall clock differs from cluster time" in cluster.read_log(writer)

    cluster.stop()
    cluster.start()
    check_writes(cluster)
    verify_objects(cluster.create_s3_client(), BUCKET, objects)


@pytest.mark.parametrize("offset", [30 * DAY_S, -DAY_S // 2])
def test_gateway_archiver_and_node_with_a_wrong_clock(
    create_cluster, tmp_path: Path, offset: int
) -> None:
    cluster = create_cluster(settings=f'[gateway]\nupload_expiry = "{UPLOAD_EXPIRY_S}s"')
    clock = FakeClock(cluster, tmp_path / "clock")
    clock.set_offset(offset)
    clock.restart("gateway0", "archiver0", "archiver1", "r0n0")
    upload_blocks(cluster, [BLOCK_SIZE] * 10)
    check_writes(cluster)
    assert cluster.run_json("archive", "run", "--older-than", "1h")["selected_blocks"] == 0
    assert run_job(cluster)["archived_blocks"] == 10

    # The scan that aborts the idle upload passes over the active one.
    s3 = cluster.create_s3_client()
    active, _ = (
        {
            "Bucket": BUCKET,
            "Key": key,
            "UploadId": s3.create_multipart_upload(Bucket=BUCKET, Key=key)["UploadId"],
        }
        for key in ("active", "idle")
    )

    def has_idle_upload_expired() -> bool:
        s3.upload_part(PartNumber=2, Body=b"renewal", **active)
        return len(s3.list_multipart_uploads(Bucket=BUCKET)["Uploads"]) == 1

    etag = s3.upload_part(PartNumber=1, Body=b"part", **active)["ETag"]
    wait_until(has_idle_upload_expired, "the idle upload to expire")
    s3.complete_multipart_upload(
        MultipartUpload={"Parts": [{"PartNumber": 1, "ETag": etag}]}, **active
    )
    assert read_object(s3, BUCKET, "active") == b"part"


def test_status_shows_a_step_before_the_first_retention(create_cluster, tmp_path: Path) -> None:
    cluster = create_cluster(rack_count=3, nodes_per_rack=1)
    cluster.create_s3_client().create_bucket(Bucket=BUCKET)
    clock = FakeClock(cluster, tmp_path / "clock")
    clock.restart(*list_names(cluster, "meta"))

    def get_lag_days() -> int:
        return int(round(cluster.run_json("lifecycle", "status")["clock_lag_s"] / DAY_S))

    # The lag is exactly zero while no clock runs.
    wait_until(lambda: cluster.run_json("lifecycle", "status")["clock_lag_s"], "a running clock")
    clock.set_offset(30 * DAY_S)
    wait_until(lambda: get_lag_days() == 30, "the step of cluster time")
    assert not get_status_line(cluster, "Expiration")

    cluster.run("retention", "set", "--bucket", BUCKET, "1h")
    wait_until(lambda: "sync-clock" in get_status_line(cluster, "Expiration"), "the lag in status")
    cluster.run("lifecycle", "sync-clock")
    wait_until(lambda: get_lag_days() == 0, "the confirmation of cluster time")
