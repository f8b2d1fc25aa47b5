"""A generation gets a writer although the only voter with the latest log cannot use etcd."""

from collections.abc import Callable
from pathlib import Path

import pytest

from support.cluster import Cluster
from support.metalog_cluster import VOTERS, run_metas
from support.polling import poll_until

A, B, C, D, E = VOTERS
# While `fault_path` exists, the etcd member of E appears to start and never answers.
ETCD_SCRIPT = """#!/bin/sh
if [ "$1" = --name={name} ] && [ -e {fault_path} ]; then
  /bin/mkdir -p "${{2#--data-dir=}}/member/wal"
  exec /bin/sleep 600
fi
exec /usr/bin/etcd "$@"
"""


def create_etcd_settings(fault_path: Path) -> str:
    """Writes ETCD_SCRIPT, and returns the section that makes the voters run it."""
    program = fault_path.with_name("etcd")
    program.write_text(ETCD_SCRIPT.format(name=E, fault_path=fault_path))
    program.chmod(0o755)
    return f'[meta]\netcd_program = "{program}"\n'


@pytest.mark.parametrize("needs_checkpoint", [False, True])
def test_members_copy_the_base(
    create_cluster: Callable[..., Cluster], tmp_path: Path, needs_checkpoint: bool
) -> None:
    fault_path = tmp_path / "fault"
    retention = "1KiB" if needs_checkpoint else "1GiB"
    settings = create_etcd_settings(fault_path) + f'log_retention = "{retention}"'
    keys = [f"key{index}" for index in range(40)]
    with run_metas(create_cluster, settings=settings) as metas:
        metas.kill(C, D)
        for key in keys:
            metas.put(key)
        metas.kill()
        metas.wipe(A, B)
        fault_path.touch()
        metas.start(*VOTERS, wait=False)
        metas.put("last", A, B, C, D)
        for name in (A, C):
            assert all(metas.has_key(name, key) for key in ["first", *keys, "last"])
            assert (metas.get_metric(name, "checkpoints_installed_total") > 0) == needs_checkpoint
            assert metas.read(name, "/frozen") == "0"


def test_voter_without_etcd_does_not_keep_rejoining(
    create_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    fault_path = tmp_path / "fault"
    fault_path.touch()
    with run_metas(create_cluster, settings=create_etcd_settings(fault_path)) as metas:

        def count_generations() -> int:
            return metas.cluster.read_log(E).count("joining generation")

        initial_count = count_generations()
        assert not poll_until(lambda: count_generations() > initial_count + 1, 15)
