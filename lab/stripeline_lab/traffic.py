"""Counts the bytes that leave each shaper, by link, traffic class and 100 ms interval.

A packet socket receives the headers of every packet with the kernel's timestamp. Binning by that
timestamp equals reading byte counters at exact 100 ms instants, however late this process runs.
A GSO packet counts as the frames that it would be on a wire, each with its own headers.
"""

import socket
import time
from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass
from multiprocessing.connection import Connection
from pathlib import Path

import numpy as np
import numpy.typing as npt

from .linux import raise_priority
from .packet_capture import PacketCapture, measure_frames
from .topology import Link

INTERVAL_S = 0.1
INTERVALS_PER_S = 10
# Traffic classes, numbered by the offset of their port from a node's port.
CUSTOMER, ARCHIVAL, REPAIR = range(3)
_CLASS_COUNT = 3

POLL_INTERVAL_S = 0.05


@dataclass(frozen=True)
class Traffic:
    """A finished recording."""

    links: Sequence[Link]
    start_time: float
    wire_bytes: npt.NDArray[np.uint32]  # Indexed by interval, traffic class and link.
    archival_payload_bytes: npt.NDArray[np.int64]  # Indexed by link.
    repair_payload_bytes: npt.NDArray[np.uint32]  # Indexed by interval and link.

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
    """Records from its construction on. Call `count_packets` at least once a second."""

    def __init__(
        self,
        links: Sequence[Link],
        tap_points: Sequence[tuple[int, bool]],
        node_ports: Collection[int],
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
        self._repair_intervals: list[npt.NDArray[np.uint32]] = []
        self._payload_bytes = np.zeros(len(links), np.int64)
        self._start_time = time.time()
        self._capture = PacketCapture(
            range(min(node_ports), max(node_ports) + _CLASS_COUNT),
            min(interface for interface, is_transmitted in tap_points if not is_transmitted),
        )

    def count_packets(self) -> None:
        self._count_frames(self._capture.take_frames())

    def get_recent_archival_bytes(self) -> dict[str, int]:
        """Returns each link owner's archival bytes in the last second."""
        totals = dict.fromkeys((link.owner for link in self._links), 0)
        for counts in self._intervals[-INTERVALS_PER_S:]:
            for link, count in zip(self._links, counts[ARCHIVAL].tolist()):
                totals[link.owner] += count
        return totals

    def finish(self) -> Traffic:
        self.count_packets()
        self._extend_intervals(int((time.time() - self._start_time) / INTERVAL_S))
        return Traffic(
            self._links,
            self._start_time,
            np.stack(self._intervals),
            self._payload_bytes,
            np.stack(self._repair_intervals),
        )

    def _extend_intervals(self, last_interval: int) -> None:
        while len(self._intervals) <= last_interval:
            self._intervals.append(np.zeros((_CLASS_COUNT, len(self._links)), np.uint32))
            self._repair_intervals.append(np.zeros(len(self._links), np.uint32))

    def _count_frames(self, frames: npt.NDArray[np.void]) -> None:
        is_transmitted = (frames["packet_type"] == socket.PACKET_OUTGOING).astype(int)
        links = self._link_at_tap[frames["interface"], is_transmitted]
        classes = np.maximum(
            self._class_of_port[frames["source_port"]],
            self._class_of_port[frames["destination_port"]],
        )
        is_counted = (links >= 0) & (classes >= 0)
        frames, links, classes = frames[is_counted], links[is_counted], classes[is_counted]

        payload_bytes, wire_bytes = measure_frames(frames)
        offsets_s = (frames["seconds"] - self._start_time) + frames["nanoseconds"] * 1e-9
        intervals = np.maximum(offsets_s // INTERVAL_S, 0).astype(int)

        link_count = len(self._links)
        cells = classes * link_count + links
        for interval in np.unique(intervals):
            self._extend_intervals(interval)
            selected = intervals == interval
            totals = np.bincount(cells[selected], wire_bytes[selected], _CLASS_COUNT * link_count)
            self._intervals[interval] += totals.astype(np.uint32).reshape(_CLASS_COUNT, -1)
            selected &= classes == REPAIR
            totals = np.bincount(links[selected], payload_bytes[selected], link_count)
            self._repair_intervals[interval] += totals.astype(np.uint32)
        self._payload_bytes += np.bincount(
            links, payload_bytes * (classes == ARCHIVAL), link_count
        ).astype(np.int64)


def serve_traffic(
    tap_points: Mapping[Link, tuple[int, bool]], node_ports: Collection[int], connection: Connection
) -> None:
    """Worker body: "recent" gets the last second's archival bytes, "finish" the Traffic."""
    raise_priority()
    recorder = TrafficRecorder(list(tap_points), list(tap_points.values()), node_ports)
    while True:
        has_request = connection.poll(POLL_INTERVAL_S)
        recorder.count_packets()
        if has_request:
            if connection.recv() == "finish":
                connection.send(recorder.finish())
                return
            connection.send(recorder.get_recent_archival_bytes())
