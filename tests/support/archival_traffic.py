"""Measures the archival traffic on each link of a NamespaceCluster."""

import contextlib
import socket
import struct
from collections import defaultdict
from collections.abc import Mapping, Sequence
from typing import NamedTuple, Self

from support.background import repeat_in_background
from support.namespace_cluster import NamespaceCluster
from support.s3 import MIB

ARCHIVAL_PORT_OFFSET = 1
ETHERNET_HEADER_BYTES = 14
ETH_P_IP = 0x0800
SO_TIMESTAMP, SO_RCVBUFFORCE = 29, 33


class Link(NamedTuple):
    owner: str  # A node or a rack.
    kind: str  # "link" or "uplink".
    direction: str


class TrafficCapture:
    """Records the frames of the nodes' archival ports that reach the router in a `with` block."""

    def __init__(self, cluster: NamespaceCluster) -> None:
        self._nodes = {
            socket.inet_aton(node["host"]): node for node in cluster.list_processes("node")
        }
        self._frames: dict[Link, list[tuple[float, int]]] = defaultdict(list)
        self._cleanup = contextlib.ExitStack()

    def __enter__(self) -> Self:
        self._socket = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(ETH_P_IP))
        self._cleanup.enter_context(self._socket)
        self._socket.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMP, 1)
        self._socket.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 128 * MIB)
        self._socket.setblocking(False)
        self._cleanup.callback(self._read_frames)
        self._cleanup.enter_context(repeat_in_background(self._read_frames, interval_s=0.05))
        return self

    def __exit__(self, *exception: object) -> None:
        self._cleanup.close()

    def list_violations(
        self, caps_bytes_per_s: Mapping[str, float], start_time: float = 0
    ) -> list[tuple[Link, float]]:
        """Returns each link whose fullest second exceeds the cap of its kind, with their ratio.

        `start_time` is a Unix time before which frames do not count.
        """
        assert self._frames, "no archival traffic was captured"
        violations = []
        for link, frames in self._frames.items():
            peak_bytes = _get_peak_bytes(
                sorted(frame for frame in frames if frame[0] >= start_time)
            )
            if peak_bytes > caps_bytes_per_s[link.kind]:
                violations.append((link, peak_bytes / caps_bytes_per_s[link.kind]))
        return violations

    def _read_frames(self) -> None:
        with contextlib.suppress(BlockingIOError):
            while True:
                header, messages, _, _ = self._socket.recvmsg(24, socket.CMSG_SPACE(16))
                seconds, microseconds = struct.unpack("qq", messages[0][2])
                self._record_frame(seconds + microseconds / 1e6, header)

    def _record_frame(self, unix_time: float, header: bytes) -> None:
        packet_bytes, source, target, *ports = struct.unpack(">2xH8x4s4sHH", header)
        ends = [
            (self._nodes[address], port, direction)
            for address, port, direction in zip((source, target), ports, ("out", "in"))
            if address in self._nodes
        ]
        if not any(port == node["port"] + ARCHIVAL_PORT_OFFSET for node, port, _ in ends):
            return
        frame = (unix_time, ETHERNET_HEADER_BYTES + packet_bytes)
        is_within_rack = len(ends) == 2 and ends[0][0]["rack"] == ends[1][0]["rack"]
        for node, _, direction in ends:
            self._frames[Link(node["name"], "link", direction)].append(frame)
            if not is_within_rack:
                self._frames[Link(node["rack"], "uplink", direction)].append(frame)


def _get_peak_bytes(frames: Sequence[tuple[float, int]]) -> int:
    """Returns the bytes in the fullest sliding window of one second."""
    peak_bytes = window_bytes = first_index = 0
    for unix_time, frame_bytes in frames:
        window_bytes += frame_bytes
        while frames[first_index][0] <= unix_time - 1:
            window_bytes -= frames[first_index][1]
            first_index += 1
        peak_bytes = max(peak_bytes, window_bytes)
    return peak_bytes
