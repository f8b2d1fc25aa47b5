"""Runs every benchmark at a tiny size. A benchmark fails by itself if it measured nothing."""

import os
import re
import shlex
import shutil
import subprocess
from pathlib import Path

import pytest

from stripeline_lab.sandbox import run_in_sandbox
from support.cluster import BINARY_DIRECTORY, DEFAULT_TIMEOUT_S, REPOSITORY_DIRECTORY, Cluster
from support.storage import list_piece_files

BENCHMARK_DIRECTORY = REPOSITORY_DIRECTORY / "benchmarks"
STUB_OPTIONS = "--settle-seconds 1 --writes-per-s 50"
# The arguments of each run, in a directory that holds scenario.toml, and a pattern of its output.
RUNS = {
    f"archiver_scale.sh c 320 100 job --seconds 120 {STUB_OPTIONS}": '"state":"done"',
    "archiver_scale.sh c 160 1000 plan": r'(?s)"selected_blocks":\s*1000\b.*plan_s=',
    f"archiver_scale.sh c 160 100 restart --nodes 8 {STUB_OPTIONS}": '"reconcile_s"',
    f"archiver_scale.sh c 160 1000 fsck changes --orphan-fraction 0.1 {STUB_OPTIONS}": (
        r'"problem_counts":\{"orphan_file":\d+\}'
    ),
    "block_fill.py --buckets 40 --gateways 2 --objects 500 --preload 0.02": '"stripe_count": [1-9]',
    "compaction.py --mix small --size-mib 8 --racks 5 --nodes-per-rack 4 --rounds 2 "
    "--max-block-size 64KiB --setting 'compaction_threshold = 0.05'": "every byte is exact",
    f"compaction_frontier.py {REPOSITORY_DIRECTORY}/tests/lab/small_timeline.toml --thresholds 0.2 "
    f"--binary current={BINARY_DIRECTORY}/stripeline": '"crossings_per_deleted_byte": [1-9]',
    "compare_s3.py --systems stripeline-https --runs 1 --scale 0.002 --rows 4k$": (
        '"row": "degraded-4k"'
    ),
    f"compare_strategies.py scenario.toml --seed-count 1 --binary {BINARY_DIRECTORY}/stripeline": (
        r"\| scenario \|"
    ),
    "decoded_stream.py --block-mib 1 --runs 1": '"row": "decoded-block"',
    "disk_benchmark --directory disk --piece-count 2 --piece-bytes 300000 --phase-s 0.2": (
        "during: reads=[1-9]"
    ),
    "flow_benchmark hop --directory . --block-mib 1 --repeats 1": "hop/relay",
    "flow_benchmark backlog --directory . --block-mib 1 --chains 4": "4 chains in",
    "forecast_benchmark scenario.toml": "full blocks=[1-9]",
    "frozen_node.py --objects=100": '"operation": "put"',
    "group_listings.py --groups 2 --objects 1100 --rounds 1": '"groups": 2, "page_ms"',
    "group_outage.py --seconds 1": r'"group": 2, "method": "PUT", "count": [1-9]',
    "hard_traffic.py prefix --scale 0.0002": '"row": "list the empty prefix"',
    "hung_disk.py --before-s 1 --after-s 1": "after 5 s: p99",
    "lifecycle.py --objects 300 --idle-s 0.1": "backfill, expire and release",
    "headroom.py c --nodes 320 --gateways 2 --meta-groups 2 --blocks 400 --stripes 0 "
    "--writes-per-s 20 --lookups-per-s 20": '"state": "done"',
    "membership_scale.sh c --nodes 520 --gateways 2 --seconds 1": '"median_s"',
    "metadata_rejoin.py --trials 1 --directory c": "read_gap_s",
    "metadata_scale.py --records 1000 --objects 5000 --seconds 0.1 --directory c": (
        "writer_failover_s"
    ),
    "metadata_traffic.sh c 5000 '--get-clients 8 --gateways 2 --seconds 1'": r'"per_s":[1-9]',
    "migration.py --size-mib 10 --capacity-factor 100": '"round_count": [1-9]',
    "overload.py --clients 12 --rate 60 --object-size 999 --cold-mib 10 --seconds 3 1 1": (
        "recovery_s"
    ),
    "planner_benchmark scenario.toml": "crossings=[1-9]",
    "rack_loss.py second-failure c --nodes 280 --slow-racks 0 --stripes 30000": (
        r'"false_full_count": 0, [^}]*"degraded_stripes": (30000|2\d{4})'
        r'.*"stripes_without_margin": [1-9]'
    ),
    "repair_speed.py --blocks 300 --block-kib 4": "drain of pieces",
    "slow_racks.py retire --blocks 100 --racks 6 --block-kib 4": '"rebuild": {"mib"',
    "timeline_check.py --days 1 --initial-mib 6 --daily-mib 2 --deleted-fraction 0.4 --racks 5 "
    "--max-block-size 64KiB": "cross_rack_per_deleted_byte: real=",
    "store_benchmark --directory . --seconds 0.02": "cached read",
}
# These are run by a script of RUNS, or by a test of their own.
OTHER_PROGRAMS = {
    "archiver_benchmark",
    "membership_benchmark",
    "metalog_benchmark",
    "s3_benchmark",
    "restart_benchmark",
}


def test_every_benchmark_is_run() -> None:
    paths = [path for path in BENCHMARK_DIRECTORY.iterdir() if path.suffix in (".cc", ".py", ".sh")]
    names = {path.name.removesuffix(".cc") for path in paths}
    assert names == {command.split()[0] for command in RUNS} | OTHER_PROGRAMS


@pytest.mark.usefixtures("require_namespaces")
@pytest.mark.parametrize("command", RUNS, ids=lambda command: command.split()[0])
def test_benchmark_measures_something(
    command: str,
    tmp_path: Path,
    monkeypatch: pytest.MonkeyPatch,
    capfd: pytest.CaptureFixture[str],
) -> None:
    name, arguments = command.split(maxsplit=1)
    if name in ("hung_disk.py", "hard_traffic.py") and not os.access(
        "/dev/fuse", os.R_OK | os.W_OK
    ):
        pytest.skip("this user cannot use FUSE, as in an unprivileged container")
    program = shlex.quote(str((BENCHMARK_DIRECTORY if "." in name else BINARY_DIRECTORY) / name))
    if name.endswith(".py"):
        program = f"/usr/bin/python3 {program}"
    shutil.copy(
        REPOSITORY_DIRECTORY / "scenarios/lab-single-stripe.toml", tmp_path / "scenario.toml"
    )
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("STRIPELINE_BINARY_DIRECTORY", str(BINARY_DIRECTORY))
    # Some benchmarks have fixed ports, so each gets a loopback interface of its own.
    script = (
        f"ip link set lo up && PYTHONPATH+=:{shlex.quote(str(REPOSITORY_DIRECTORY / 'tests'))} "
        f"timeout {DEFAULT_TIMEOUT_S} {program} {arguments}"
    )
    status = run_in_sandbox(["-c", f"import os; os.execlp('bash', 'bash', '-c', {script!r})"])
    output = capfd.readouterr()
    assert status == 0, output.out + output.err
    assert re.search(RUNS[command], output.out), output.out


def test_restart_benchmark_loads_pieces_that_a_restarted_node_keeps(cluster: Cluster) -> None:
    command = [BINARY_DIRECTORY / "restart_benchmark", "--config", cluster.config_path]
    subprocess.run([*command, "--pieces=500"], check=True)
    cluster.stop("r0n0")
    cluster.start("r0n0")
    assert len(list_piece_files(cluster)) == 3 * 500
