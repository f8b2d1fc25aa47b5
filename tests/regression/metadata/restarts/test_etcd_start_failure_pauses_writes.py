"""A voter whose etcd exits at its start does not request one generation after another."""

from collections.abc import Callable
from pathlib import Path

import pytest

from support.cluster import Cluster, wait_until
from support.metalog_cluster import VOTERS, run_metas
from support.polling import poll_until

FAULTY_VOTER = VOTERS[0]
# The minimum backoff is 10 s, counted from the exit of etcd.
OBSERVATION_DURATION_S = 8
ETCD_SCRIPT = """#!/bin/sh
if [ "$1" = --name={name} ] && [ -e {fault_path} ]; then
  {command}
  echo exit >> {fault_path}
  exit 1
fi
exec /usr/bin/etcd "$@"
"""


@pytest.mark.parametrize(
    "command",
    ["true", '/bin/mkdir -p "${2#--data-dir=}/member/wal"; /bin/sleep 0.2'],
    ids=["before_wal", "after_wal"],
)
def test_rejoin_is_delayed(
    create_cluster: Callable[..., Cluster], tmp_path: Path, command: str
) -> None:
    fault_path, program = tmp_path / "fault", tmp_path / "etcd"
    program.write_text(
        ETCD_SCRIPT.format(name=FAULTY_VOTER, fault_path=fault_path, command=command)
    )
    program.chmod(0o755)
    with run_metas(create_cluster, settings=f'[meta]\netcd_program = "{program}"\n') as metas:

        def count_exits() -> int:
            return fault_path.read_text().count("exit")

        metas.kill(FAULTY_VOTER)
        metas.put("between")
        fault_path.touch()
        metas.start(FAULTY_VOTER, wait=False)
        wait_until(count_exits, "etcd has exited")
        assert not poll_until(lambda: count_exits() > 1, OBSERVATION_DURATION_S)
        metas.put("last", *VOTERS[1:])

        fault_path.unlink()
        metas.wait_until_ready(FAULTY_VOTER)
        assert metas.has_key(FAULTY_VOTER, "last")
