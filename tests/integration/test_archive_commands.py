"""Selection and the `archive` commands, on one cluster with a bucket for each test."""

import os
import pty
import subprocess
from pathlib import Path

import pytest

from support.archival import (
    BLOCK_SIZE,
    count_skipped_blocks,
    get_job_status,
    get_share,
    list_copy_files,
    run_job,
    start_job,
    upload_blocks,
    wait_for_job,
    wait_for_stripes_in_flight,
)
from support.cluster import STRIPELINE, Cluster, wait_until
from support.objects import verify_objects
from support.storage import list_stripes

STRATEGIES = ["auto", "central", "chain-naive", "archpipe", "ear", "central-priced"]


@pytest.fixture(scope="module")
def cluster(create_module_cluster) -> Cluster:
    return create_module_cluster(pack_objects=False)


@pytest.fixture
def slow_cluster(cluster: Cluster):
    cluster.run("archive", "set-share", get_share(100e3))
    yield cluster
    cluster.run("archive", "set-share", "--reset")


def list_stripe_keys(cluster: Cluster, bucket: str) -> list[list[str]]:
    return sorted(
        [piece["key"] for piece in stripe["pieces"][:10]]
        for stripe in list_stripes(cluster)
        if stripe["pieces"][0]["bucket"] == bucket
    )


@pytest.mark.parametrize("strategy", STRATEGIES)
def test_strategy_archives_unequal_blocks_and_reports_the_remainder(cluster, strategy) -> None:
    objects = upload_blocks(cluster, range(20_000, 43_000, 1000), bucket=strategy)
    status = run_job(cluster, "--bucket", strategy, "--strategy", strategy)
    assert (status["state"], status["strategy"], status["archived_blocks"]) == (
        "done",
        strategy,
        20,
    )
    assert count_skipped_blocks(status) == {"remainder": 3}
    assert status["selected_bytes"] == sum(map(len, objects.values()))
    assert status["selected_bytes"] == status["archived_bytes"] + status["skipped"][0]["bytes"]
    assert sum(shape["stripes"] for shape in status["plan_shapes"]) == 2
    verify_objects(cluster.create_s3_client(), strategy, objects)


def test_age_prefix_and_last_read_restrict_the_selection(cluster) -> None:
    upload_blocks(cluster, [BLOCK_SIZE] * 10, bucket="rules", prefix="a/")
    read_objects = upload_blocks(cluster, [BLOCK_SIZE] * 10, bucket="rules", prefix="b/")
    young = cluster.run_json("archive", "run", "--older-than", "1h", "--bucket", "rules")
    assert (young["state"], young["selected_blocks"]) == ("done", 0)

    assert run_job(cluster, "--bucket", "rules", "--prefix", "a/")["archived_blocks"] == 10
    assert {key[:2] for key in list_stripe_keys(cluster, "rules")[0]} == {"a/"}

    verify_objects(cluster.create_s3_client(), "rules", read_objects)
    selection = ("--older-than", "0s", "--bucket", "rules", "--unread-for", "1h")
    wait_until(
        lambda: count_skipped_blocks(cluster.run_json("archive", "plan", *selection))
        == {"recently-read": 10},
        "the gateway's read report",
    )
    status = cluster.run_json("archive", "run", *selection)
    assert (status["archived_blocks"], count_skipped_blocks(status)) == (0, {"recently-read": 10})


def test_stripe_list_dictates_members_and_order(cluster, tmp_path: Path) -> None:
    keys = sorted(upload_blocks(cluster, [BLOCK_SIZE] * 25, bucket="listed"))
    stripes = [keys[0:20:2], keys[19:0:-2]]
    path = tmp_path / "stripes.txt"
    path.write_text("".join(" ".join(f"listed/{key}" for key in row) + "\r\n" for row in stripes))
    assert run_job(cluster, "--stripes-from", path)["selected_blocks"] == 20
    assert list_stripe_keys(cluster, "listed") == stripes


def test_bad_input_names_its_cause_and_starts_no_job(cluster, tmp_path: Path) -> None:
    keys = sorted(upload_blocks(cluster, [1000] * 10, bucket="input"))
    (tmp_path / "twice").write_text(" ".join(keys[:9] + [keys[0] + "@0"]))
    (tmp_path / "unknown").write_text("\n" + " ".join(keys[:9] + ["absent"]))
    run = ("run", "--older-than", "0s")
    listed = (*run, "--bucket", "input", "--stripes-from")
    job_id = get_job_status(cluster)["job_id"]
    for arguments, cause in [
        (("run", "--older-than", "soon"), "--older-than"),
        ((*run, "--strategy", "fastest"), "fastest"),
        ((*run, "--stripe-policy", "best"), "best"),
        ((*run, "--bucket", "absent"), "no such bucket"),
        ((*listed, tmp_path / "twice"), "listed twice"),
        ((*listed, tmp_path / "unknown"), 'unknown:2: "absent"'),
        (("set-share", "1.5"), "1.5"),
        (("set-share", "0.5", "--rack", "r99"), "unknown rack"),
        (("set-share", "0.5", "--link", "r0.downlink"), "unknown link"),
        (("status", "--job", "0" * 32), "no such job"),
    ]:
        result = cluster.run("archive", *arguments, check=False)
        assert result.returncode != 0 and cause in result.stderr, (arguments, result.stderr)
    assert get_job_status(cluster)["job_id"] == job_id


def test_plan_forecasts_without_changing_anything(slow_cluster) -> None:
    upload_blocks(slow_cluster, [BLOCK_SIZE] * 40, bucket="forecast")
    files = list_copy_files(slow_cluster)
    arguments = ("archive", "plan", "--older-than", "0s", "--bucket", "forecast", "--window")
    missed = slow_cluster.run_json(*arguments, "1s")
    assert missed["archived_bytes"] == 40 * BLOCK_SIZE
    assert missed["freed_bytes"] == 4 * 16 * BLOCK_SIZE
    assert not missed["window_met"] and missed["bottleneck_links"]
    assert missed["required_shares"][0]["required_share"] > float(get_share(100e3))
    assert slow_cluster.run_json(*arguments, "1h")["window_met"]
    assert list_copy_files(slow_cluster) == files


def test_plan_is_cancelled_when_its_command_ends(cluster) -> None:
    upload_blocks(cluster, [BLOCK_SIZE] * 10, bucket="abandoned")
    leader = get_job_status(cluster)["leader"]
    # Each of these forecasts first waits 5 s for the gateways' reports.
    command = [STRIPELINE, "archive", "plan", "--older-than", "0s", "--unread-for", "1h"]

    def abandon_forecast() -> bool:
        with pytest.raises(subprocess.TimeoutExpired):
            subprocess.run(command, env=cluster.get_environment(), timeout=1)
        return "Forecast cancelled" in cluster.read_log(leader)

    wait_until(abandon_forecast, "a cancelled forecast")
    forecast = cluster.run_json("archive", "plan", "--older-than", "0s", "--bucket", "abandoned")
    assert forecast["selected_blocks"] == 10


def test_pause_resume_and_set_share_act_on_the_running_job(slow_cluster) -> None:
    cluster = slow_cluster
    objects = upload_blocks(cluster, [BLOCK_SIZE] * 400, bucket="control")
    start_job(cluster, "--bucket", "control")
    wait_for_stripes_in_flight(cluster)
    second = cluster.run("archive", "run", "--older-than", "0s", check=False)
    assert second.returncode != 0 and "another job is unfinished" in second.stderr

    assert cluster.run_json("archive", "pause")["state"] == "paused"
    overrides = cluster.run_json("archive", "set-share", "50%", "--link", "r1.uplink")
    assert overrides["share_overrides"]["link:r1.uplink.in"] == 0.5
    cluster.run("archive", "set-share", "--reset", "--link", "r1.uplink")
    cluster.run("archive", "set-share", "30%")
    wait_until(lambda: get_job_status(cluster)["stripes_in_flight"] == 0, "the last stripe's end")
    assert get_job_status(cluster)["state"] == "paused"
    assert len(list_stripe_keys(cluster, "control")) < 40

    cluster.run("archive", "resume")
    assert wait_for_job(cluster)["archived_blocks"] == 400
    verify_objects(cluster.create_s3_client(), "control", objects)


def test_cancel_aborts_the_stripes_in_flight_and_leaves_no_file(slow_cluster) -> None:
    cluster = slow_cluster
    objects = upload_blocks(cluster, [4 * BLOCK_SIZE] * 100, bucket="cancel")
    file_count = len(list_copy_files(cluster))
    start_job(cluster, "--bucket", "cancel")
    wait_for_stripes_in_flight(cluster)
    assert cluster.run_json("archive", "cancel")["state"] == "cancelled"
    status = wait_until(
        lambda: (latest := get_job_status(cluster))["skipped"] and latest, "the job's summary"
    )
    assert count_skipped_blocks(status) == {"cancelled": 100 - status["archived_blocks"]}
    assert "has ended" in cluster.run("archive", "resume", check=False).stderr
    expected_count = file_count - 16 * status["stripes_committed"]
    wait_until(lambda: len(list_copy_files(cluster)) == expected_count, "the files' removal")
    verify_objects(cluster.create_s3_client(), "cancel", objects)


def test_progress_is_a_bar_on_a_terminal_and_plain_lines_elsewhere(cluster) -> None:
    arguments = ["archive", "run", "--older-than", "0s", "--bucket", "progress"]
    upload_blocks(cluster, [BLOCK_SIZE] * 10, bucket="progress")
    plain = cluster.run(*arguments).stderr
    assert "100% done" in plain and "\r" not in plain and "\x1b" not in plain

    upload_blocks(cluster, [BLOCK_SIZE] * 10, bucket="progress", prefix="second-")
    reader, terminal = pty.openpty()
    environment = cluster.get_environment()
    subprocess.run([STRIPELINE, *arguments], stderr=terminal, env=environment, check=True)
    assert "\r[" + "#" * 20 + "] 100% done" in os.read(reader, 65536).decode()
    os.close(reader)
    os.close(terminal)
