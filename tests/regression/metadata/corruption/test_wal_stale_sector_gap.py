"""No acknowledged object is missing after one sector of a voter's write-ahead log is rolled back.

The log is appended to, so the sector's earlier version has zeros from a record boundary on.
"""

import struct
from collections.abc import Callable
from pathlib import Path

from support.archival import BUCKET
from support.cluster import Cluster
from support.metalog_cluster import VOTERS
from support.monitoring import wait_for_writer
from support.processes import restart_processes, try_start
from support.raw_s3 import RawS3Client
from support.voter_database import LOG_RECORD_HEADER_BYTES, get_database_directory

SECTOR_BYTES = 512
LOG_BLOCK_BYTES = 32768
FULL_RECORD_TYPE = 1
# One record in 4,700 ends a block. A limit in time would fail by chance on a slow machine.
MAX_OBJECT_COUNT = 100_000


def find_record(log: bytes) -> int | None:
    """Returns the offset of the first whole record in a block that ends with a whole record."""
    for block_offset in range(LOG_BLOCK_BYTES, len(log) - 2 * LOG_BLOCK_BYTES, LOG_BLOCK_BYTES):
        offset, block_end, candidates = block_offset, block_offset + LOG_BLOCK_BYTES, []
        while block_end - offset >= LOG_RECORD_HEADER_BYTES:
            length, record_type = struct.unpack_from("<HB", log, offset + 4)
            is_in_one_sector = offset % SECTOR_BYTES <= SECTOR_BYTES - LOG_RECORD_HEADER_BYTES
            if record_type == FULL_RECORD_TYPE and is_in_one_sector:
                candidates.append(offset)
            offset += LOG_RECORD_HEADER_BYTES + length
        if candidates and record_type == FULL_RECORD_TYPE:
            if b"object-" in log[candidates[0] : block_end]:
                return candidates[0]
    return None


def test_acknowledged_objects_are_found(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster()
    client = RawS3Client(cluster)
    voter = min(set(VOTERS) - {wait_for_writer(cluster)})
    keys: list[str] = []

    def get_log_path() -> Path:
        """Each flush starts a new log, and deletes the previous one."""
        return max(get_database_directory(cluster, voter).glob("*.log"))

    def write_objects() -> int | None:
        for _ in range(100):
            keys.append(f"object-{len(keys)}-" + "x" * (len(keys) % 7))
            client.send_checked("PUT", f"/{BUCKET}/{keys[-1]}")
        if find_record(get_log_path().read_bytes()) is None:
            return None
        cluster.stop(voter)
        if (offset := find_record(get_log_path().read_bytes())) is None:
            cluster.start(voter)
        return offset

    while (offset := write_objects()) is None:
        assert len(keys) < MAX_OBJECT_COUNT, "no log block ends with a whole record"
    with open(get_log_path(), "r+b") as log:
        nearby_bytes = log.read()[offset - LOG_BLOCK_BYTES : offset + LOG_BLOCK_BYTES]
        log.seek(offset)
        log.write(bytes(SECTOR_BYTES - offset % SECTOR_BYTES))
    try_start(cluster, voter)
    restart_processes(cluster, "gateway0")  # It would avoid the voter that was down.

    for key in 10 * [key for key in keys if key.encode() in nearby_bytes]:
        assert client.send_request("GET", f"/{BUCKET}/{key}").status_code != 404
