"""Helpers for clusters with several metadata groups."""

import itertools
import shutil
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from support.cluster import Cluster, list_group_voters, wait_until

SLOT_BITS = 12
GROUP_MARKER = "9e3779b97f4a"


def get_key_group(bucket: str, key: str, group_count: int) -> int:
    """Returns the key's group in a cluster that was created with `group_count` groups."""
    crc32c = 0xFFFFFFFF
    for byte in (bucket + key).encode():
        crc32c ^= byte
        for _ in range(8):
            crc32c = (crc32c >> 1) ^ (0x82F63B78 * (crc32c & 1))
    slot = (((crc32c ^ 0xFFFFFFFF) * 0x9E3779B1) & 0xFFFFFFFF) >> (32 - SLOT_BITS)
    return slot % group_count


def generate_keys(bucket: str, prefix: str, group: int, group_count: int) -> Iterator[str]:
    """Yields keys of `group`."""
    keys = (f"{prefix}{number}" for number in itertools.count())
    return (key for key in keys if get_key_group(bucket, key, group_count) == group)


def get_id_group(hex_id: str) -> int:
    """Returns the group that owns a block, a copy or a stripe."""
    return int(hex_id[28:30], 16) if hex_id[16:28] == GROUP_MARKER else 0


def add_groups(cluster: Cluster, group_count: int, **topology: Any) -> None:
    """Starts empty groups. `topology` holds the arguments with which the cluster was created."""
    cluster.initialize(**(topology | {"meta_group_count": group_count}))
    cluster.start()


def restore_group(cluster: Cluster, group: int, backup: Path) -> None:
    """Follows docs/recovery.md for one group, up to `fsck`. Only its voters restart."""
    voters = list_group_voters(group)
    cluster.stop(*voters)
    for name in voters:
        shutil.rmtree(cluster.directory / name)
    cluster.run("metadata", "restore", "--name", voters[0], "--from", backup)
    cluster.start(*voters, wait=False)
    status = ("metadata", "status", "--group", group)
    wait_until(lambda: "reachable_voters=5" in cluster.run(*status, check=False).stderr, "voters")
    cluster.run("metadata", "force-recover", "--accept-data-loss", "--group", group)
    if group == 0:
        cluster.run("metadata", "confirm")
    wait_until(lambda: cluster.run("metadata", "status", check=False).returncode == 0, "a writer")
