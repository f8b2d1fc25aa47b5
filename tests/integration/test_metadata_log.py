"""The replicated metadata log stays linearizable while its processes fail."""

import os
import random
import signal
import socket
import ssl
import subprocess
import sys
import threading
from pathlib import Path

import pytest

from conftest import ClusterFactory
from support.append_history import AppendHistory, Operation, check_key
from support.cluster import REPOSITORY_DIRECTORY, wait_until
from support.metalog_cluster import VOTERS, MetalogCluster, run_metas

READ_REPLICA = "meta5"
SHORT_LOG = '[meta]\nlog_retention = "16KiB"\n'


def inject_fault(metas: MetalogCluster, history: AppendHistory, generator: random.Random) -> None:
    """Fails the writer and perhaps another voter, waits for progress, and repairs them."""
    writer = metas.find_writer(*VOTERS)
    targets = sorted({writer, generator.choice(VOTERS)})
    fault = generator.choice(["kill", "wipe", "pause", "pause-meta", "kill-etcd", "kill-all"])
    if fault in ("kill", "wipe"):
        metas.kill(*targets)
        history.wait_for_progress()
        if fault == "wipe":
            metas.wipe(*targets)
        metas.start(*targets)
    elif fault == "pause":
        metas.send_signal(signal.SIGSTOP, *targets)
        history.wait_for_progress()
        metas.send_signal(signal.SIGCONT, *targets)
    elif fault == "pause-meta":
        metas.processes[writer].send_signal(signal.SIGSTOP)
        history.wait_for_progress()
        metas.processes[writer].send_signal(signal.SIGCONT)
    elif fault == "kill-etcd":
        pid = wait_until(lambda: metas.get_etcd_pid(writer), "etcd is running")
        os.kill(pid, signal.SIGKILL)
        wait_until(lambda: metas.get_etcd_pid(writer) not in (None, pid), "etcd is replaced")
    else:
        metas.kill(*VOTERS)
        metas.start(*VOTERS)
    metas.wait_until_ready(*VOTERS)
    history.wait_for_progress()


@pytest.mark.parametrize("seed", range(int(os.environ.get("METADATA_SEED_COUNT", "2"))))
def test_history_is_linearizable_under_faults(create_cluster: ClusterFactory, seed: int) -> None:
    generator = random.Random(seed)
    with run_metas(create_cluster, read_replica_count=1, settings=SHORT_LOG) as metas:
        metas.start(READ_REPLICA)
        with AppendHistory(metas) as history:
            for _ in range(7):
                inject_fault(metas, history, generator)


@pytest.mark.parametrize(
    ("second", "final_value", "cause"),
    [
        (Operation("k", "", 2, 3, 200, ""), "1,", "stale"),
        (Operation("k", "2,", 2, 3, 200, "1,2,"), "1,", "lost"),
        (Operation("k", "2,", 2, 3, 503, ""), "1,2,", "refused"),
        (Operation("k", "2,", 2, 3, 504, ""), "1,2,2,", "twice"),
    ],
)
def test_history_check_finds_anomalies(second: Operation, final_value: str, cause: str) -> None:
    with pytest.raises(AssertionError, match=cause):
        check_key([Operation("k", "1,", 0, 1, 200, "1,"), second], final_value)


def test_history_is_linearizable_under_partitions(tmp_path: Path) -> None:
    module = "support.metalog_partitions"
    subprocess.run(
        ["unshare", "-Urnm", sys.executable, "-m", module, tmp_path / "cluster"],
        cwd=REPOSITORY_DIRECTORY / "tests",
        check=True,
    )


def test_two_voters_and_a_read_replica_acknowledge_nothing(create_cluster: ClusterFactory) -> None:
    with run_metas(create_cluster, read_replica_count=1) as metas:
        metas.start(READ_REPLICA)
        writer = metas.find_writer()
        # Their etcd members keep running, so etcd itself still commits.
        paused = [name for name in VOTERS if name != writer][:3]
        for name in paused:
            metas.processes[name].send_signal(signal.SIGSTOP)
        assert metas.request(writer, "/append/second/x")[0] != 200
        assert metas.request(READ_REPLICA, "/get/second") != (200, "x")
        metas.send_signal(signal.SIGCONT, *paused)
        metas.put("third")


@pytest.mark.parametrize(("settings", "checkpoint_count"), [("", 0), (SHORT_LOG, 1)])
def test_lagging_member_copies_a_checkpoint_only_if_the_log_is_trimmed(
    create_cluster: ClusterFactory, settings: str, checkpoint_count: int
) -> None:
    with run_metas(create_cluster, settings=settings) as metas:
        metas.kill(VOTERS[-1])
        for index in range(100):
            metas.put(f"{index}-{'k' * 500}")
        metas.put("last")
        metas.start(VOTERS[-1])
        assert metas.has_key(VOTERS[-1], "last")
        assert metas.get_metric(VOTERS[-1], "checkpoints_installed_total") == checkpoint_count


def test_empty_member_catches_up_while_writes_outrun_the_retention(
    create_cluster: ClusterFactory,
) -> None:
    with run_metas(create_cluster, read_replica_count=1, settings=SHORT_LOG) as metas:
        writer = metas.find_writer()
        is_finished = threading.Event()

        def write_until_finished() -> None:
            while not is_finished.is_set():
                metas.request(writer, "/commit/2/0.2/100")  # Each entry exceeds the retention.

        for _ in range(3):
            metas.request(writer, "/commit/2/0.2/100")
        thread = threading.Thread(target=write_until_finished)
        thread.start()
        try:
            metas.start(READ_REPLICA)
        finally:
            is_finished.set()
            thread.join()
        assert metas.has_key(READ_REPLICA, "first")


def test_etcd_requires_a_certificate_and_dies_with_meta(create_cluster: ClusterFactory) -> None:
    with run_metas(create_cluster) as metas:
        name = VOTERS[0]
        addresses = [(metas.cluster.host, metas.get_port(name, offset)) for offset in (1, 2)]
        context = ssl.create_default_context(cafile=metas.cluster.directory / "certs/ca.crt")
        for address in addresses:
            with socket.create_connection(address) as connection:
                with pytest.raises(ssl.SSLError, match="BAD_CERTIFICATE|CERTIFICATE_REQUIRED"):
                    context.wrap_socket(connection, server_hostname=address[0]).recv(1)

        def is_port_closed() -> bool:
            with socket.socket() as connection:
                return connection.connect_ex(addresses[0]) != 0

        metas.kill(name)
        wait_until(is_port_closed, "etcd has exited")
