"""Counts the bytes that leave each shaper, by link, traffic class and 100 ms interval.

A packet socket receives the headers of every packet with the kernel's timestamp. Binning by that
timestamp equals reading byte counters at exact 100 ms instants, however late this process runs.
A GSO packet counts as the frames that it would be on a wire, each with its own headers.
"""

import ctypes
import mmap
import socket
import struct
import time
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass
from multiprocessing.connection import Connection
from pathlib import Path

import numpy as np
import numpy.typing as npt

from .errors import LabError
from .linux import raise_priority
from .topology import Link
from .units import MIB

INTERVAL_S = 0.1
INTERVALS_PER_S = 10
# Traffic classes, numbered by the offset of their port from a node's port.
CUSTOMER, ARCHIVAL, REPAIR = range(3)
_CLASS_COUNT = 3

_SOL_PACKET = 263
_PACKET_RX_RING, _PACKET_STATISTICS, _PACKET_VERSION, _PACKET_VNET_HDR = 5, 6, 10, 15
_TPACKET_V2 = 1
_TP_STATUS_USER = 1
_SO_ATTACH_FILTER = 26
_ETH_P_ALL = 3
_ETHERNET_HEADER_BYTES = 14
_IP_HEADER_BYTES = 20
_MAC_OFFSET = 76
_RING_BYTES = 128 * MIB
_RING_BLOCK_BYTES = 64 * 1024
_MAX_BATCH_FRAMES = 32768
POLL_INTERVAL_S = 0.05

# A ring frame: tpacket2_hdr, sockaddr_ll, virtio_net_hdr, then Ethernet, IPv4 and TCP headers.
_FRAME_FIELDS = {
    "status": ("=u4", 0),
    "length": ("=u4", 4),
    "mac_offset": ("=u2", 12),
    "seconds": ("=u4", 16),
    "nanoseconds": ("=u4", 20),
    "interface": ("=i4", 36),
    "packet_type": ("u1", 42),
    "gso_size": ("=u2", _MAC_OFFSET - 6),
    "source_port": (">u2", _MAC_OFFSET + 34),
    "destination_port": (">u2", _MAC_OFFSET + 36),
    "tcp_header_words": ("u1", _MAC_OFFSET + 46),
}
_FRAME = np.dtype(
    {
        "names": list(_FRAME_FIELDS),
        "formats": [field_format for field_format, _ in _FRAME_FIELDS.values()],
        "offsets": [offset for _, offset in _FRAME_FIELDS.values()],
        "itemsize": 128,
    }
)
# Classic BPF (code, true offset, false offset, operand): keep 48 bytes of IPv4 TCP packets.
_TCP_FILTER = (
    (0x28, 0, 0, 12),
    (0x15, 0, 3, 0x0800),
    (0x30, 0, 0, 23),
    (0x15, 0, 1, 6),
    (0x06, 0, 0, 48),
    (0x06, 0, 0, 0),
)


@dataclass(frozen=True)
class Traffic:
    """A finished recording."""

    links: Sequence[Link]
    start_time: float
    wire_bytes: npt.NDArray[np.uint32]  # Indexed by interval, traffic class and link.
    archival_payload_bytes: npt.NDArray[np.int64]  # Indexed by link.

    def get_interval(self, unix_time: float) -> int:
        return max(int((unix_time - self.start_time) / INTERVAL_S), 0)

    def list_uplink_indexes(self, direction: str) -> list[int]:
        return [
            index
            for index, link in enumerate(self.links)
            if link.is_uplink and link.direction == direction
        ]

    def write_series(self, path: Path, archival_start_time: float, caps: Sequence[float]) -> None:
        """Writes the input of `stripeline-lab plot`."""
        np.savez_compressed(
            path,
            names=[link.name for link in self.links],
            caps=caps,
            wire_bytes=self.wire_bytes,
            rates=[link.bytes_per_s for link in self.links],
            start_s=self.start_time - archival_start_time,
        )


class TrafficRecorder:
    """Records from its construction on. Call `drain_ring` at least once a second."""

    def __init__(
        self,
        links: Sequence[Link],
        tap_points: Sequence[tuple[int, bool]],
        node_ports: Iterable[int],
    ) -> None:
        """`tap_points[i]` is the (interface index, is_transmitted) at which `links[i]` counts."""
        self._links = links
        interface_count = max(index for index, _ in socket.if_nameindex()) + 1
        self._link_at_tap = np.full((interface_count, 2), -1)
        for link_index, (interface, is_transmitted) in enumerate(tap_points):
            self._link_at_tap[interface, int(is_transmitted)] = link_index
        self._class_of_port = np.full(2**16, -1)
        for port in node_ports:
            self._class_of_port[port : port + _CLASS_COUNT] = range(_CLASS_COUNT)
        self._intervals: list[npt.NDArray[np.uint32]] = []
        self._payload_bytes = np.zeros(len(links), np.int64)
        self._start_time = time.time()
        self._socket = _open_packet_socket()
        self._ring = np.frombuffer(mmap.mmap(self._socket.fileno(), _RING_BYTES), _FRAME)
        self._next_frame = 0

    def drain_ring(self) -> None:
        while True:
            batch = self._ring[self._next_frame : self._next_frame + _MAX_BATCH_FRAMES]
            unfilled = np.flatnonzero(batch["status"] & _TP_STATUS_USER == 0)
            frames = batch[: unfilled[0]] if len(unfilled) else batch
            self._count_frames(frames)
            frames["status"] = 0
            self._next_frame = (self._next_frame + len(frames)) % len(self._ring)
            if len(unfilled):
                return

    def get_recent_archival_bytes(self) -> dict[str, int]:
        """Returns each link owner's archival bytes in the last second."""
        totals = dict.fromkeys((link.owner for link in self._links), 0)
        for counts in self._intervals[-INTERVALS_PER_S:]:
            for link, count in zip(self._links, counts[ARCHIVAL].tolist()):
                totals[link.owner] += count
        return totals

    def finish(self) -> Traffic:
        self.drain_ring()
        _, drop_count = struct.unpack(
            "II", self._socket.getsockopt(_SOL_PACKET, _PACKET_STATISTICS, 8)
        )
        if drop_count:
            raise LabError(f"the traffic recorder's ring overflowed: drop_count={drop_count}")
        self._extend_intervals(int((time.time() - self._start_time) / INTERVAL_S))
        return Traffic(
            self._links, self._start_time, np.stack(self._intervals), self._payload_bytes
        )

    def _extend_intervals(self, last_interval: int) -> None:
        while len(self._intervals) <= last_interval:
            self._intervals.append(np.zeros((_CLASS_COUNT, len(self._links)), np.uint32))

    def _count_frames(self, frames: npt.NDArray[np.void]) -> None:
        if np.any(frames["mac_offset"] != _MAC_OFFSET):
            raise LabError(f"unexpected packet ring layout: mac_offset={frames['mac_offset'][0]}")
        is_transmitted = (frames["packet_type"] == socket.PACKET_OUTGOING).astype(int)
        links = self._link_at_tap[frames["interface"], is_transmitted]
        classes = np.maximum(
            self._class_of_port[frames["source_port"]],
            self._class_of_port[frames["destination_port"]],
        )
        is_counted = (links >= 0) & (classes >= 0)
        frames, links, classes = frames[is_counted], links[is_counted], classes[is_counted]

        header_bytes = (
            _ETHERNET_HEADER_BYTES
            + _IP_HEADER_BYTES
            + (frames["tcp_header_words"] >> 4).astype(np.int64) * 4
        )
        payload_bytes = frames["length"] - header_bytes
        gso_size = frames["gso_size"]
        segment_count = np.where(gso_size > 0, -(-payload_bytes // np.maximum(gso_size, 1)), 1)
        wire_bytes = payload_bytes + segment_count * header_bytes
        offsets_s = (frames["seconds"] - self._start_time) + frames["nanoseconds"] * 1e-9
        intervals = np.maximum(offsets_s // INTERVAL_S, 0).astype(int)

        link_count = len(self._links)
        cells = classes * link_count + links
        for interval in np.unique(intervals):
            self._extend_intervals(interval)
            selected = intervals == interval
            totals = np.bincount(cells[selected], wire_bytes[selected], _CLASS_COUNT * link_count)
            self._intervals[interval] += totals.astype(np.uint32).reshape(_CLASS_COUNT, -1)
        self._payload_bytes += np.bincount(
            links, payload_bytes * (classes == ARCHIVAL), link_count
        ).astype(np.int64)


def _open_packet_socket() -> socket.socket:
    packet_socket = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(_ETH_P_ALL))
    program = ctypes.create_string_buffer(
        b"".join(struct.pack("HBBI", *instruction) for instruction in _TCP_FILTER)
    )
    packet_socket.setsockopt(
        socket.SOL_SOCKET,
        _SO_ATTACH_FILTER,
        struct.pack("HP", len(_TCP_FILTER), ctypes.addressof(program)),
    )
    packet_socket.setsockopt(_SOL_PACKET, _PACKET_VERSION, _TPACKET_V2)
    packet_socket.setsockopt(_SOL_PACKET, _PACKET_VNET_HDR, 1)
    packet_socket.setsockopt(
        _SOL_PACKET,
        _PACKET_RX_RING,
        struct.pack(
            "IIII",
            _RING_BLOCK_BYTES,
            _RING_BYTES // _RING_BLOCK_BYTES,
            _FRAME.itemsize,
            _RING_BYTES // _FRAME.itemsize,
        ),
    )
    packet_socket.getsockopt(_SOL_PACKET, _PACKET_STATISTICS, 8)  # Resets the drop count.
    return packet_socket


def serve_traffic(
    tap_points: Mapping[Link, tuple[int, bool]], node_ports: Iterable[int], connection: Connection
) -> None:
    """Worker body: "recent" gets the last second's archival bytes, "finish" the Traffic."""
    raise_priority()
    recorder = TrafficRecorder(list(tap_points), list(tap_points.values()), node_ports)
    while True:
        has_request = connection.poll(POLL_INTERVAL_S)
        recorder.drain_ring()
        if has_request:
            if connection.recv() == "finish":
                connection.send(recorder.finish())
                return
            connection.send(recorder.get_recent_archival_bytes())
