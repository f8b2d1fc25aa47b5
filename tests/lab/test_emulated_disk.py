"""The emulated disk follows the formula of docs/lab.md, and its faults do what they say."""

import errno
import mmap
import os
import random
import subprocess
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import numpy as np
import pytest

from stripeline_lab.disk_report import compute_disk_bound, compute_peak_utilization, select_class
from stripeline_lab.emulated_disk import (
    CREATE,
    DELETE,
    READ,
    RENAME,
    REQUEST_TYPE,
    SYNC,
    WRITE,
    EmulatedDisk,
    Requests,
)
from stripeline_lab.scenario import DiskModel, load_scenario
from stripeline_lab.units import MIB
from support.cluster import wait_until

FSYNC_SYSCALL_NUMBER = "74"  # On x86-64.
MODEL = DiskModel(access_s=0.002, bytes_per_s=200e6)
CONTENT = random.Random(1).randbytes(8 * MIB)
CLOCK_PRECISION_S = 1e-6
DiskFactory = Callable[..., EmulatedDisk]


@pytest.fixture
def disk(create_disk: DiskFactory) -> EmulatedDisk:
    disk = create_disk("disk", MODEL)
    (disk.backing_directory / "file").write_bytes(CONTENT)
    return disk


def open_file(disk: EmulatedDisk, flags: int = os.O_RDWR, name: str = "file") -> int:
    return os.open(disk.mount_point / name, flags)


def get_access_times(requests: Requests) -> Requests:
    service_s = requests["end_time"] - requests["start_time"]
    return service_s - requests["byte_count"] / MODEL.bytes_per_s


def test_random_reads_take_a_uniform_access_and_their_bytes(disk: EmulatedDisk) -> None:
    descriptor = open_file(disk)
    start_time = time.time()
    for _ in range(400):  # The same range each time, which no cache may serve.
        assert os.pread(descriptor, 50_000, 777) == CONTENT[777:50_777]
    elapsed_s = time.time() - start_time
    requests = disk.list_requests()
    assert requests["byte_count"].tolist() == [50_000] * 400
    factors = get_access_times(requests) / MODEL.access_s
    assert np.quantile(factors, [0, 0.25, 0.5, 0.75, 1]) == pytest.approx(
        [0.25, 0.625, 1, 1.375, 1.75], abs=0.1
    )
    assert 0.249 < factors.min() and factors.max() < 1.751
    assert elapsed_s >= (requests["end_time"] - requests["start_time"]).sum()


def test_request_that_continues_the_previous_one_takes_no_access(disk: EmulatedDisk) -> None:
    descriptor = open_file(disk)
    for offset in (0, MIB, 2 * MIB, 3 * MIB + 1):
        os.pread(descriptor, MIB, offset)
    os.fsync(descriptor)
    os.pread(descriptor, MIB, 4 * MIB + 1)
    requests = disk.list_requests()
    assert requests["access_count"].tolist() == [1, 0, 0, 1, 1, 1]
    assert get_access_times(requests[1:3]) == pytest.approx(0, abs=CLOCK_PRECISION_S)


@pytest.mark.parametrize("flags", [0, os.O_DIRECT], ids=["buffered", "direct"])
def test_large_calls_are_single_requests_among_small_ones(disk: EmulatedDisk, flags: int) -> None:
    descriptor = open_file(disk, os.O_RDWR | flags)
    buffer = mmap.mmap(-1, 5 * MIB)
    segments = [memoryview(buffer)[index * 8192 :][:8192] for index in range(600)]
    with ThreadPoolExecutor(4) as executor:
        small_descriptor = open_file(disk)
        for _ in range(100):
            executor.submit(os.pread, small_descriptor, 10, 0)
        assert os.preadv(descriptor, [buffer], MIB) == 5 * MIB
        assert buffer[:] == CONTENT[MIB : 6 * MIB]
        assert os.preadv(descriptor, [buffer], 5 * MIB) == 3 * MIB  # The file ends there.
        assert os.pwrite(descriptor, buffer, 8 * MIB) == 5 * MIB
        assert os.pwritev(descriptor, segments, 0) == 600 * 8192
    requests = disk.list_requests()
    assert requests[requests["byte_count"] > 10][["operation", "byte_count"]].tolist() == [
        (READ, 5 * MIB),
        (READ, 3 * MIB),
        (WRITE, 5 * MIB),
        (WRITE, 600 * 8192),
    ]
    assert (disk.backing_directory / "file").read_bytes()[8 * MIB :] == buffer[:]
    # One at a time, in order of arrival, and never idle while a request waits.
    assert (np.diff(requests["arrival_time"]) >= 0).all()
    assert requests["start_time"][1:].tolist() == (
        np.maximum(requests["arrival_time"][1:], requests["end_time"][:-1]).tolist()
    )


def test_direct_io_needs_whole_sectors(disk: EmulatedDisk) -> None:
    with pytest.raises(OSError, match="Invalid argument"):
        os.preadv(open_file(disk, os.O_RDONLY | os.O_DIRECT), [mmap.mmap(-1, 4096)], 100)


def test_create_sync_rename_and_delete_each_take_one_access(disk: EmulatedDisk) -> None:
    descriptor = open_file(disk, os.O_RDWR | os.O_CREAT | os.O_DSYNC, "new")
    os.write(descriptor, b"abc")
    os.fsync(descriptor)
    (disk.mount_point / "new").rename(disk.mount_point / "renamed")
    assert sorted(os.listdir(disk.mount_point)) == ["file", "renamed"]
    (disk.mount_point / "renamed").unlink()
    assert os.fstat(descriptor).st_size == 3
    requests = disk.list_requests()
    assert requests["operation"].tolist() == [CREATE, WRITE, SYNC, SYNC, RENAME, DELETE]
    assert (get_access_times(requests) > 0.249 * MODEL.access_s).all()


def test_slow_disk_divides_its_speed_and_loading_is_not_delayed(disk: EmulatedDisk) -> None:
    descriptor = open_file(disk)
    os.pread(descriptor, MIB, 0)
    disk.set_speed_factor(0.1)
    os.pread(descriptor, MIB, MIB)
    disk.set_delayed(False)
    os.pread(descriptor, MIB, 0)
    _, request = disk.list_requests()
    assert request["end_time"] - request["start_time"] == pytest.approx(
        10 * MIB / MODEL.bytes_per_s, abs=CLOCK_PRECISION_S
    )


def test_thread_name_gives_the_class_and_the_default_is_archival(
    disk: EmulatedDisk, tmp_path: Path
) -> None:
    for name, length in (("disk-read", 1), ("disk-repair", 2), ("disk-archival", 3), ("dd", 4)):
        (tmp_path / name).symlink_to("/bin/dd")
        command = [str(tmp_path / name), f"if={disk.mount_point}/file", f"bs={length}", "count=1"]
        subprocess.run(command, check=True, capture_output=True)
    requests = disk.list_requests()
    assert [
        select_class(requests, io_class)["byte_count"].tolist()
        for io_class in ("customer_read", "repair", "archival")
    ] == [[1], [2], [3, 4]]


def get_error(function: Callable[[], object]) -> int:
    try:
        function()
    except OSError as error:
        return error.errno
    return 0


@pytest.mark.parametrize(
    "fault, expected_errors",
    [
        ("none", [0] * 5),
        ("fail", [errno.EIO] * 5),
        ("read-only", [0, 0] + [errno.EROFS] * 3),
        ("no-create", [0] * 4 + [errno.ENOSPC]),
    ],
)
def test_faults_return_their_errors(
    disk: EmulatedDisk, fault: str, expected_errors: list[int]
) -> None:
    descriptor = open_file(disk)
    disk.set_fault(fault)
    calls = [
        lambda: os.statvfs(disk.mount_point),
        lambda: os.pread(descriptor, 1, 0),
        lambda: os.pwrite(descriptor, b"x", 0),
        lambda: os.fsync(descriptor),
        lambda: open_file(disk, os.O_RDWR | os.O_CREAT, "new"),
    ]
    assert [get_error(call) for call in calls] == expected_errors


def is_in_fsync(process_id: int) -> bool:
    return Path(f"/proc/{process_id}/syscall").read_text().split()[0] == FSYNC_SYSCALL_NUMBER


@pytest.mark.parametrize("fault", ["hang", "hang-sync"])
def test_hung_call_returns_after_the_fault_and_its_caller_can_be_killed(
    disk: EmulatedDisk, fault: str
) -> None:
    descriptor = open_file(disk)
    disk.set_fault(fault)
    script = f"import os; print(flush=True); os.fsync({descriptor})"
    with ThreadPoolExecutor() as executor, subprocess.Popen(
        [sys.executable, "-c", script], pass_fds=[descriptor], stdout=subprocess.PIPE
    ) as process:
        try:
            # The first fsync holds the inode's lock, and a wait for that cannot be killed.
            process.stdout.readline()
            wait_until(lambda: is_in_fsync(process.pid), "the child's fsync")
            sync = executor.submit(os.fsync, descriptor)
            is_hung = not wait([sync], timeout=0.5).done and process.poll() is None
            process.kill()
            process.wait(timeout=60)
        finally:
            disk.set_fault("none")
        assert is_hung and sync.result() is None


def test_files_that_the_lab_replaces_are_not_served_from_the_name_cache(disk: EmulatedDisk) -> None:
    (disk.mount_point / "directory").mkdir()
    (disk.mount_point / "directory/file").write_text("old")
    subprocess.run(["rm", "-r", disk.backing_directory / "directory"], check=True)
    assert not (disk.mount_point / "directory").exists()
    (disk.mount_point / "directory").mkdir()
    (disk.mount_point / "directory/file").write_text("new")
    assert (disk.backing_directory / "directory/file").read_text() == "new"


def test_peak_utilization_counts_the_part_of_a_request_inside_the_window() -> None:
    requests = np.zeros(3, REQUEST_TYPE)
    requests["start_time"], requests["end_time"] = [0, 9, 13], [2, 11, 17]
    assert compute_peak_utilization(requests) == pytest.approx(4 / 5)
    assert compute_peak_utilization(requests[:2]) == pytest.approx(2 / 5)


def test_disk_bound_sums_the_share_of_every_disk() -> None:
    scenario = load_scenario(Path(__file__).parents[2] / "scenarios/lab-disk-bound.toml")
    assert compute_disk_bound(scenario, 10**9) == pytest.approx(
        1400 / (0.3 * (48 * 25 + 24 * 12))
    )
