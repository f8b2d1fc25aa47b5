"""A copy of a machine does not displace the running node after an earlier backup is restored."""

import shutil
from collections.abc import Callable
from pathlib import Path

import pytest

from support.archival import upload_blocks
from support.backups import create_backup, restore_backup, wait_until_unfrozen
from support.cluster import Cluster, run_stripeline, wait_until

NODE = "r0n0"
REFUSAL = "another process runs as"


def read_incarnation(disk: Path) -> int:
    return int((disk / "identity").read_text().split()[-1])


@pytest.mark.parametrize("is_clone_larger", [True, pytest.param(False, id="control")])
def test_clone_is_refused(
    start_cluster: Callable[..., Cluster], tmp_path: Path, is_clone_larger: bool
) -> None:
    """`is_clone_larger` compares the incarnations. The clone is the older disk in both cases."""
    cluster = start_cluster(pack_objects=False)
    disk, clone = cluster.directory / NODE, tmp_path / "clone"
    backup = create_backup(cluster)
    # Each restore of one backup yields a random recovery number, so half of all pairs qualify.
    while True:
        cluster.stop()
        shutil.rmtree(clone, ignore_errors=True)
        shutil.copytree(disk, clone / NODE)
        restore_backup(cluster, backup)
        cluster.start()
        if (read_incarnation(clone / NODE) > read_incarnation(disk)) == is_clone_larger:
            break
    wait_until_unfrozen(cluster)
    upload_blocks(cluster, [1000] * 20)

    shutil.copytree(cluster.directory / "certs", clone / "certs")
    port_line = f"port = {cluster.get_process(NODE)['port']}\n"
    config = cluster.config_path.read_text().replace(port_line, "port = 6000\n")
    (clone / "stripeline.toml").write_text(config)
    log_path = clone / "logs" / f"{NODE}.log"
    run_stripeline("cluster", "up", "--dir", clone, "--timeout", "0s", "--only", NODE)
    try:
        wait_until(
            lambda: "reconciled:" in (log := log_path.read_text()) or log.count(REFUSAL) >= 3,
            "the clone registers or is refused",
        )
    finally:
        run_stripeline("cluster", "down", "--dir", clone, "--only", NODE)
    assert "registered:" not in log_path.read_text(), log_path.read_text()
