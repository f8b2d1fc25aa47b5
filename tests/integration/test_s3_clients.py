"""Each S3 client syncs a tree with special characters in its names up and down, around archival."""

import functools
import http.client
import random
import ssl
import subprocess
import urllib.parse
from pathlib import Path

import pytest

from support.cluster import DEFAULT_TIMEOUT_S, Cluster
from support.s3 import KIB, MIB, create_bucket

SETTINGS = """[cluster]
max_block_size = "256KiB"
[gateway]
tls_certificate = "certs/gateway0.crt"
tls_private_key = "certs/gateway0.key"
"""
SPECIAL_NAMES = [
    "x y",
    "x+y",
    "5%",
    "%2F",
    "a&b=c?d#e",
    "<tag>'\"",
    "~!@$^*()[]{}|;:,",
    " leading and trailing ",
    "日本語/é/😀",
    "d i r/.hidden/...",
    "n" * 255,
]
# Above the multipart threshold of every client.
MULTIPART_SIZE = 11 * MIB


def create_tree(directory: Path) -> dict[str, bytes]:
    generator = random.Random(1)
    files = {name: generator.randbytes(256 * KIB) for name in SPECIAL_NAMES}
    files |= {"empty": b"", "multipart": generator.randbytes(MULTIPART_SIZE)}
    for name, contents in files.items():
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        (directory / name).write_bytes(contents)
    return files


def read_tree(directory: Path) -> dict[str, bytes]:
    paths = [path for path in directory.rglob("*") if path.is_file()]
    return {str(path.relative_to(directory)): path.read_bytes() for path in paths}


def get_ca_path(cluster: Cluster) -> str:
    return str(cluster.directory / "certs/ca.crt")


def run_client(cluster: Cluster, *command: str) -> None:
    environment = cluster.get_environment() | {"HOME": str(cluster.directory), "LC_ALL": "C.UTF-8"}
    result = subprocess.run(
        command, env=environment, capture_output=True, text=True, timeout=DEFAULT_TIMEOUT_S
    )
    assert result.returncode == 0, result.stderr


def sync_with_aws(cluster: Cluster, source: str, destination: str) -> None:
    endpoint = cluster.get_summary()["endpoint"]
    options = ["--endpoint-url", endpoint, "--ca-bundle", get_ca_path(cluster)]
    run_client(cluster, "/usr/bin/aws", *options, "s3", "sync", "--delete", source, destination)


def sync_with_rclone(cluster: Cluster, source: str, destination: str) -> None:
    options = [
        *("--s3-endpoint", cluster.get_summary()["endpoint"], "--ca-cert", get_ca_path(cluster)),
        *("--s3-provider=Other", "--s3-env-auth", "--s3-upload-cutoff=5M", "--retries=1"),
    ]
    paths = [path.replace("s3://", ":s3:") for path in (source, destination)]
    run_client(cluster, "/usr/bin/rclone", *options, "sync", *paths)


def sync_with_s3cmd(cluster: Cluster, source: str, destination: str) -> None:
    host = urllib.parse.urlsplit(cluster.get_summary()["endpoint"]).netloc
    options = [
        *(f"--host={host}", f"--host-bucket={host}", f"--ca-certs={get_ca_path(cluster)}"),
        *("--multipart-chunk-size-mb=5", "--delete-removed", "--stop-on-error"),
    ]
    run_client(cluster, "/usr/bin/s3cmd", *options, "sync", f"{source}/", f"{destination}/")


def sync_with_boto3(cluster: Cluster, source: str, destination: str) -> None:
    s3 = cluster.create_s3_client()
    if destination.startswith("s3://"):
        bucket = destination.removeprefix("s3://")
        files = read_tree(Path(source))
        for name in files:
            s3.upload_file(f"{source}/{name}", bucket, name)
        for entry in s3.list_objects_v2(Bucket=bucket)["Contents"]:
            if entry["Key"] not in files:
                s3.delete_object(Bucket=bucket, Key=entry["Key"])
        return
    bucket = source.removeprefix("s3://")
    for entry in s3.list_objects_v2(Bucket=bucket)["Contents"]:
        path = Path(destination, entry["Key"])
        path.parent.mkdir(parents=True, exist_ok=True)
        with path.open("wb") as file:
            s3.download_fileobj(bucket, entry["Key"], file)


@pytest.fixture(scope="module")
def cluster(create_module_cluster) -> Cluster:
    return create_module_cluster(settings=SETTINGS)


@pytest.mark.parametrize(
    "sync", [sync_with_aws, sync_with_boto3, sync_with_rclone, sync_with_s3cmd]
)
def test_tree_syncs_over_https(
    cluster: Cluster, sync, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("AWS_CA_BUNDLE", get_ca_path(cluster))
    assert cluster.get_summary()["endpoint"].startswith("https://")
    s3 = cluster.create_s3_client()
    bucket = create_bucket(s3)
    source = tmp_path / "source"
    files = create_tree(source)
    upload = functools.partial(sync, cluster, str(source), f"s3://{bucket}")

    def verify_download(name: str) -> None:
        (tmp_path / name).mkdir()
        sync(cluster, f"s3://{bucket}", str(tmp_path / name))
        assert read_tree(tmp_path / name) == files

    upload()
    assert {x["Key"] for x in s3.list_objects_v2(Bucket=bucket)["Contents"]} == set(files)
    verify_download("before")

    cluster.run("archive", "run", "--older-than", "0s", "--bucket", bucket)
    listing = s3.list_objects_v2(Bucket=bucket)["Contents"]
    archived_key = next(x["Key"] for x in listing if x["StorageClass"] == "STANDARD_IA")
    assert s3.head_object(Bucket=bucket, Key=archived_key)["StorageClass"] == "STANDARD_IA"
    verify_download("after")

    del files["x y"]
    (source / "x y").unlink()
    files["x+y"] = b"replaced"
    (source / "x+y").write_bytes(files["x+y"])
    upload()
    verify_download("changed")


@pytest.mark.parametrize("version", [ssl.TLSVersion.TLSv1_2, ssl.TLSVersion.TLSv1_3])
def test_bodies_of_any_size_share_a_tls_connection(
    cluster: Cluster, version: ssl.TLSVersion, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("AWS_CA_BUNDLE", get_ca_path(cluster))
    s3 = cluster.create_s3_client()
    target = {"Bucket": create_bucket(s3), "Key": "key"}
    context = ssl.create_default_context(cafile=get_ca_path(cluster))
    context.maximum_version = version
    address = urllib.parse.urlsplit(cluster.get_summary()["endpoint"]).netloc
    connection = http.client.HTTPSConnection(address, timeout=DEFAULT_TIMEOUT_S, context=context)

    def send_request(method: str, body: bytes | None = None) -> bytes:
        url = s3.generate_presigned_url(f"{method.lower()}_object", target)
        connection.request(method, url.removeprefix(f"https://{address}"), body)
        response = connection.getresponse()
        assert response.status == 200 and not response.will_close
        return response.read()

    for size in (1, 16 * KIB, 16 * KIB + 1, 128 * KIB, 3 * MIB + 1):
        body = random.Random(size).randbytes(size)
        send_request("PUT", body)
        assert send_request("GET") == body
    connection.close()
