"""Shifts the wall clock of a cluster's processes with fake_clock.c."""

import struct
from pathlib import Path

import pytest

from support.cluster import Cluster
from support.preload import build_preload_library


class FakeClock:
    """The wall clock of the processes that it restarts."""

    def __init__(self, cluster: Cluster, path: Path) -> None:
        self._cluster = cluster
        self._path = path
        self._library_path = path.with_suffix(".so")
        build_preload_library("fake_clock.c", self._library_path)
        path.write_bytes(struct.pack("q", 0))

    def set_offset(self, offset_s: int) -> None:
        with open(self._path, "r+b") as file:
            file.write(struct.pack("q", offset_s))

    def restart(self, *names: str) -> None:
        self._cluster.stop(*names)
        with pytest.MonkeyPatch.context() as patch:
            patch.setenv("LD_PRELOAD", str(self._library_path))
            patch.setenv("FAKE_CLOCK_FILE", str(self._path))
            self._cluster.start(*names)
