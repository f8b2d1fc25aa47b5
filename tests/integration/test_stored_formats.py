"""Clusters that released versions wrote must open whole in this one.

To add a fixture after a format change, from the repository's root:

    PYTHONPATH=tests /usr/bin/python3 tests/integration/test_stored_formats.py NAME
"""

import sys
import tarfile
import tempfile
from pathlib import Path

import pytest

from support.cluster import REPOSITORY_DIRECTORY, Cluster
from support.objects import verify_objects

FIXTURE_DIRECTORY = REPOSITORY_DIRECTORY / "tests/fixtures"
TOPOLOGY = {"rack_count": 5, "nodes_per_rack": 3, "settings": '[cluster]\nmax_block_size = "8KiB"'}
# Keys and logs are not stored data, and etcd's directory is never read back.
EXCLUDED_NAMES = {"etcd", "etcd.log", "process.lock", "LOG"}
METADATA = {"origin": "fixture"}


def generate_contents(key: str, size: int) -> bytes:
    return b"".join(f"{key}:{index};".encode() for index in range(size))[:size]


ARCHIVED = {f"cold/{index}": generate_contents(f"c{index}", 5000 + index) for index in range(20)}
DELETED_KEY = "cold/7"
REPLICATED = {
    "empty": b"",
    "naïve key+%": generate_contents("n", 1),
    "multi-block": generate_contents("m", 20_000),
}
PART = generate_contents("p", 100)


def write_fixture(name: str) -> None:
    with tempfile.TemporaryDirectory() as directory:
        cluster = Cluster(Path(directory), **TOPOLOGY)
        try:
            cluster.start()
            s3 = cluster.create_s3_client()
            s3.create_bucket(Bucket="fixture")
            for key, body in (ARCHIVED | REPLICATED).items():
                s3.put_object(Bucket="fixture", Key=key, Body=body, Metadata=METADATA)
            cluster.run("archive", "run", "--older-than=0s", "--bucket=fixture", "--prefix=cold/")
            s3.delete_object(Bucket="fixture", Key=DELETED_KEY)
            upload = {"Bucket": "fixture", "Key": "unfinished"}
            upload_id = s3.create_multipart_upload(**upload)["UploadId"]
            s3.upload_part(**upload, UploadId=upload_id, PartNumber=1, Body=PART)
        finally:
            cluster.stop()
        FIXTURE_DIRECTORY.mkdir(exist_ok=True)
        with tarfile.open(FIXTURE_DIRECTORY / f"{name}.tar.xz", "w:xz") as archive:
            for process in cluster.list_processes():
                archive.add(
                    process["data_directory"],
                    process["name"],
                    filter=lambda entry: None if Path(entry.name).name in EXCLUDED_NAMES else entry,
                )


@pytest.mark.parametrize("name", ["format-1"])
def test_released_cluster_opens_whole(create_cluster, name: str) -> None:
    cluster = create_cluster(start=False, **TOPOLOGY)
    with tarfile.open(FIXTURE_DIRECTORY / f"{name}.tar.xz") as archive:
        archive.extractall(cluster.directory)
    cluster.start()
    s3 = cluster.create_s3_client()

    expected = {key: body for key, body in (ARCHIVED | REPLICATED).items() if key != DELETED_KEY}
    listed_keys = [entry["Key"] for entry in s3.list_objects_v2(Bucket="fixture")["Contents"]]
    assert listed_keys == sorted(expected)
    verify_objects(s3, "fixture", expected)
    assert s3.head_object(Bucket="fixture", Key="cold/0")["Metadata"] == METADATA
    cluster.run("fsck")

    upload = {"Bucket": "fixture", "Key": "unfinished"}
    upload["UploadId"] = s3.list_multipart_uploads(Bucket="fixture")["Uploads"][0]["UploadId"]
    parts = [{"PartNumber": 1, "ETag": s3.list_parts(**upload)["Parts"][0]["ETag"]}]
    s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts})
    verify_objects(s3, "fixture", {"unfinished": PART})

    stripes = cluster.run_json("stripe", "list")["stripes"]
    assert len(stripes) == 2
    cluster.stop(*(piece["node"] for piece in stripes[0]["pieces"][:4]))
    verify_objects(s3, "fixture", {key: expected[key] for key in ARCHIVED if key in expected})


if __name__ == "__main__":
    write_fixture(sys.argv[1])
