"""`stripeline init` and `cluster export` on topology files as people write and save them."""

import stat
import subprocess
from pathlib import Path

import pytest

from support.cluster import REPOSITORY_DIRECTORY, create_topology, run_stripeline

STAND_IN = "[cluster]\ntest_stand_in = true\n"
TOPOLOGY = create_topology("127.0.0.1", settings="[archive]\nlink_share = 0.3")
EXAMPLE_PATH = REPOSITORY_DIRECTORY / "packaging/topology.example.toml"


def run_init(directory: Path, contents: bytes) -> subprocess.CompletedProcess[str]:
    path = directory / "topology.toml"
    path.write_bytes(contents)
    return run_stripeline("init", "--topology", path, "--dir", directory / "cluster", check=False)


@pytest.mark.parametrize(
    "contents",
    [
        TOPOLOGY.replace("\n", "\r\n").encode(),
        TOPOLOGY.encode("utf-8-sig"),
        TOPOLOGY.replace("10Gbit/s", "10 Gb/s").replace("= 0.3", '= "30%"').encode(),
    ],
    ids=["crlf", "bom", "units"],
)
def test_accepts_files_as_saved(tmp_path: Path, contents: bytes) -> None:
    result = run_init(tmp_path, contents)
    assert "24 nodes in 6 racks" in result.stdout, result.stderr


@pytest.mark.parametrize(
    ("old", "new", "cause"),
    [
        ('rack = "r2"', 'rack = "r99"', 'unknown rack "r99"'),
        ('uplink = "10Gbit/s"', 'uplink = "0Gbit/s"', "a rate above zero"),
        ('link = "10Gbit/s"', "link = 10", 'invalid rate "10"'),
        ("link_share = 0.3", "link_share = 30", "(0, 1]"),
        ("link_share = 0.3", "link_share = 0", "(0, 1]"),
        ("link_share = 0.3", "link_shar = 0.3", "link_shar: unknown key"),
        ("link_share = 0.3", "max_pieces_per_rack = 5", "from 1 to 4"),
        ('name = "r0n1"', 'name = "../x"', "invalid name"),
        ('name = "r0n1"', "name = r0n1", "parsing"),
    ],
)
def test_error_names_file_line_and_cause(tmp_path: Path, old: str, new: str, cause: str) -> None:
    line_number = TOPOLOGY[: TOPOLOGY.index(old)].count("\n") + 1
    result = run_init(tmp_path, TOPOLOGY.replace(old, new, 1).encode())
    assert result.returncode == 1
    assert f"topology.toml:{line_number}: " in result.stderr
    assert cause in result.stderr
    assert not (tmp_path / "cluster").exists()


@pytest.mark.parametrize(
    ("contents", "cause"),
    [
        (TOPOLOGY.encode("utf-16"), "save it as UTF-8"),
        (b"#" * (17 << 20), "larger than the limit"),
        (TOPOLOGY.replace("port = 7004", "port = 7002").encode(), "both use 127.0.0.1:7002"),
        (TOPOLOGY.replace('"r0n1"', '"r0n0"').encode(), "already in use"),
        (TOPOLOGY.replace('"meta4"', '"meta4"\nvoter = false').encode(), "5 voting [[metas]]"),
        ((TOPOLOGY + "[gateway]\nthread = 1\n").encode(), "gateway.thread: unknown key"),
        ((TOPOLOGY + "[archiver]\nlink_share = 0.1\n").encode(), "archiver: unknown key"),
    ],
    ids=["utf-16", "oversized", "ports", "names", "voters", "role-section", "unknown-section"],
)
def test_rejects_invalid_file(tmp_path: Path, contents: bytes, cause: str) -> None:
    result = run_init(tmp_path, contents)
    assert result.returncode == 1
    assert cause in result.stderr


def test_secrets_are_private_and_survive_a_second_init(tmp_path: Path) -> None:
    run_init(tmp_path, TOPOLOGY.encode())
    directory = tmp_path / "cluster"
    secrets = [*directory.glob("certs/*.key"), directory / "credentials.toml", directory / "env"]
    for path in [*secrets, directory / "cluster.json"]:
        assert stat.S_IMODE(path.stat().st_mode) == 0o600, path
    contents_before = [path.read_bytes() for path in secrets]

    run_init(tmp_path, create_topology("127.0.0.1", rack_count=7).encode())

    assert [path.read_bytes() for path in secrets] == contents_before
    assert (directory / "certs/r6n0.crt").exists()


def test_export_holds_only_the_secrets_of_its_host(tmp_path: Path) -> None:
    run_init(tmp_path, EXAMPLE_PATH.read_bytes())
    output_directory = tmp_path / "exported"
    arguments = ["--dir", tmp_path / "cluster", "--output", output_directory]
    run_stripeline("cluster", "export", "--host", "r1n0.example.net", *arguments)
    names = {path.name for path in output_directory.rglob("*.*")}
    assert names == {"stripeline.toml", "ca.crt", "r1n0.crt", "r1n0.key"}


@pytest.mark.parametrize(
    ("host", "settings", "scheme"),
    [
        ("127.0.0.1", "", "http"),
        ("localhost", "", "http"),
        ("192.0.2.1", "", "https"),
        ("s3.example.net", "", "https"),
        ("s3.example.net", "[gateway]\nplain_http = true", "http"),
    ],
)
def test_s3_is_https_except_on_loopback(
    tmp_path: Path, host: str, settings: str, scheme: str
) -> None:
    run_init(tmp_path, create_topology(host, rack_count=1, settings=STAND_IN + settings).encode())
    assert f"AWS_ENDPOINT_URL='{scheme}://{host}:" in (tmp_path / "cluster/env").read_text()


def test_export_sends_the_https_key_only_to_gateways(tmp_path: Path) -> None:
    settings = '[gateway]\ntls_certificate = "/etc/s3.crt"\ntls_private_key = "https/s3.key"'
    topology = create_topology("other.example.net", settings=STAND_IN + settings)
    run_init(tmp_path, topology.replace("other.example.net", "s3.example.net", 1).encode())
    (tmp_path / "cluster/https").mkdir()
    (tmp_path / "cluster/https/s3.key").write_text("key")
    for host, has_key in [("s3.example.net", True), ("other.example.net", False)]:
        arguments = ["--dir", tmp_path / "cluster", "--output", tmp_path / host]
        run_stripeline("cluster", "export", "--host", host, *arguments)
        assert (tmp_path / host / "https/s3.key").exists() == has_key
