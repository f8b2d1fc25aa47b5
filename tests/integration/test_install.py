"""The Debian package and the installed CMake package, used outside the checkout."""

import json
import os
import subprocess
from pathlib import Path

import pytest

from support.cluster import BINARY_DIRECTORY, REPOSITORY_DIRECTORY, run_stripeline, wait_until
from support.objects import upload_objects, verify_objects


@pytest.fixture(scope="module")
def package_root(tmp_path_factory: pytest.TempPathFactory) -> Path:
    """Returns a directory with the unpacked .deb."""
    directory = tmp_path_factory.mktemp("package")
    subprocess.run(["cpack", "-B", directory], cwd=BINARY_DIRECTORY.parent, check=True)
    (package_path,) = directory.glob("*.deb")
    subprocess.run(["dpkg-deb", "--extract", package_path, directory / "root"], check=True)
    return directory / "root"


def test_package_has_a_unit_for_each_role(package_root: Path) -> None:
    for role in ("node", "meta", "gateway", "archiver"):
        unit = package_root / f"usr/lib/systemd/system/stripeline-{role}@.service"
        assert f"ExecStart=/usr/bin/stripeline {role} " in unit.read_text()


def test_deployed_units_depend_on_their_mounts(
    package_root: Path, create_cluster, tmp_path: Path
) -> None:
    cluster = create_cluster(start=False)
    summary = cluster.get_summary()
    nodes = [process for process in summary["processes"] if process["role"] == "node"]
    nodes[0]["disks"] = ["/srv/disk-0"]
    nodes[1]["disks"] = ["/srv/disk-0", "/srv/disk1"]
    (cluster.directory / "cluster.json").write_text(json.dumps(summary))
    remote_shell = tmp_path / "recording-shell"
    remote_shell.write_text(f'#!/bin/sh\nprintf %s "$2" > {tmp_path}/script\ncat > /dev/null\n')
    remote_shell.chmod(0o755)
    subprocess.run(
        ["stripeline-deploy", cluster.directory, "--remote-shell", remote_shell],
        env=os.environ | {"PATH": f"{package_root}/usr/bin:/usr/bin"},
        check=True,
    )
    script = (tmp_path / "script").read_text()
    assert 'RequiresMountsFor="/srv/disk-0"' in script
    assert 'RequiresMountsFor="/var/lib/stripeline/meta0"' in script
    assert "After=srv.mount srv-disk\\x2d0.mount srv-disk1.mount" in script


def test_deployed_package_runs_the_main_job(
    package_root: Path, create_cluster, tmp_path: Path
) -> None:
    cluster = create_cluster(start=False)
    remote_shell = tmp_path / "local-shell"
    remote_shell.write_text('#!/bin/sh\nexec sh -c "$2"\n')
    remote_shell.chmod(0o755)
    host_directory = tmp_path / "host"
    options = ["--remote-shell", remote_shell, "--detached", host_directory]
    try:
        subprocess.run(
            ["stripeline-deploy", cluster.directory, *options],
            env=os.environ | {"PATH": f"{package_root}/usr/bin:/usr/bin"},
            check=True,
        )
        wait_until(
            lambda: '"ready":true' in cluster.run("status", "--json", check=False).stdout,
            "the deployed cluster is ready",
        )
        run_stripeline("cluster", "up", "--dir", host_directory)
        s3 = cluster.create_s3_client()
        s3.create_bucket(Bucket="installed")
        objects = upload_objects(s3, "installed", [100_000] * 40)
        cluster.run("archive", "run", "--older-than", "0s")
        assert len(cluster.run_json("stripe", "list")["stripes"]) == 4
        verify_objects(s3, "installed", objects)
    finally:
        run_stripeline("cluster", "down", "--dir", host_directory)


def test_example_builds_against_the_installed_libraries(package_root: Path, tmp_path: Path) -> None:
    options = [f"-DCMAKE_PREFIX_PATH={package_root}/usr", "-DCMAKE_CXX_COMPILER=clang++-19"]
    source_directory = REPOSITORY_DIRECTORY / "examples"
    subprocess.run(
        ["cmake", "-GNinja", "-S", source_directory, "-B", tmp_path, *options], check=True
    )
    subprocess.run(["cmake", "--build", tmp_path], check=True)
    assert "step 0: " in subprocess.check_output([tmp_path / "plan_stripes"], text=True)
