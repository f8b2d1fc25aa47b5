"""What a voter's machine can do to it: a full file system, and another version of etcd."""

import errno
import os
import subprocess
from pathlib import Path

import pytest

from conftest import ClusterFactory
from support.append_history import AppendHistory
from support.cluster import wait_until
from support.metalog_cluster import METRICS_PORT_OFFSET, VOTERS, MetalogCluster, run_metas
from support.mounts import mount_tmpfs
from support.storage import flip_byte

SHARING_VOTERS = VOTERS[:3]


def fill_file_system(path: Path) -> None:
    with path.open("ab", buffering=0) as file, pytest.raises(OSError) as error:
        while True:
            file.write(bytes(1 << 20))
    assert error.value.errno == errno.ENOSPC


def test_voters_wait_on_a_full_file_system_and_resume(
    create_cluster: ClusterFactory, tmp_path: Path
) -> None:
    metas = MetalogCluster(create_cluster(start=False))
    with mount_tmpfs(tmp_path / "disk", "size=640m") as disk, metas:
        for name in SHARING_VOTERS:
            (disk / name).mkdir()
            metas.get_directory(name).symlink_to(disk / name)

        def count_waiting() -> int:
            # A voter frees the space of its etcd member, which this takes too.
            fill_file_system(disk / "filler")
            pages = [metas.request(name, "/health", METRICS_PORT_OFFSET) for name in SHARING_VOTERS]
            assert all(process.poll() is None for process in metas.processes.values())
            return sum("waiting for disk space" in body for _, body in pages)

        metas.start(*VOTERS)
        with AppendHistory(metas) as history:
            for must_restart in (False, True):
                history.wait_for_progress()
                # The last one may lose its quorum first, and then has nothing to write.
                wait_until(count_waiting, "a voter waits for space")
                if must_restart:
                    metas.kill(*SHARING_VOTERS)
                    metas.start(*SHARING_VOTERS, wait=False)
                    wait_until(lambda: count_waiting() == 3, "the restarted voters wait for space")
                os.unlink(disk / "filler")
                metas.wait_until_ready(*VOTERS)
            history.wait_for_progress()


def test_etcd_gets_no_flag_that_a_later_version_lacks(
    create_cluster: ClusterFactory, tmp_path: Path
) -> None:
    removed_flags = ("--experimental-backend-bbolt-freelist-type", "--enable-v2")  # In 3.5 and 3.6.
    program, arguments = tmp_path / "etcd", tmp_path / "arguments"
    program.write_text(f'#!/bin/sh\necho "$@" >> {arguments}\nexec /usr/bin/etcd "$@"\n')
    program.chmod(0o755)
    with run_metas(create_cluster, settings=f'[meta]\netcd_program = "{program}"\n'):
        assert [flag for flag in removed_flags if flag in arguments.read_text()] == []


def test_empty_voter_catches_up_although_the_writer_serves_no_checkpoint(
    create_cluster: ClusterFactory,
) -> None:
    with run_metas(create_cluster, settings='[meta]\nlog_retention = "1KiB"\n') as metas:
        writer = metas.find_writer()
        source, emptied, *others = (name for name in reversed(VOTERS) if name != writer)
        metas.kill(emptied)
        metas.wipe(emptied)
        for index in range(50):
            metas.put(f"key-{index}")
        for name in (writer, *others):
            (metas.get_directory(name) / "checkpoints").rmdir()
        metas.start(emptied)
        assert f"copying a checkpoint from {source}" in metas.cluster.read_log(emptied)
        assert metas.has_key(emptied, "first")


def test_writer_with_a_corrupt_table_stops_and_an_empty_voter_catches_up(
    create_cluster: ClusterFactory,
) -> None:
    with run_metas(create_cluster, settings='[meta]\nlog_retention = "1KiB"\n') as metas:
        for index in range(50):
            metas.put(f"key-{index}")
        metas.kill()
        for name in VOTERS:  # Tables that no request reads.
            subprocess.run([*metas.get_command(name), "load", "--records=20000"], check=True)
        metas.start(*VOTERS)
        writer = metas.find_writer()
        tables = metas.get_directory(writer).glob("database-*/*.sst")
        table = max(tables, key=lambda path: path.stat().st_size)
        flip_byte(table, table.stat().st_size // 2)
        emptied = next(name for name in VOTERS if name != writer)
        metas.kill(emptied)
        metas.wipe(emptied)
        metas.start(emptied)
        assert metas.has_key(emptied, "first")
        assert wait_until(metas.processes[writer].poll, "the writer stops") > 0
        assert table.name in metas.cluster.read_log(writer)
