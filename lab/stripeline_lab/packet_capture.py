"""Captures the headers of TCP and UDP packets on every interface, through memory-mapped rings."""

import ctypes
import mmap
import os
import socket
import struct
from collections.abc import Iterator

import numpy as np
import numpy.typing as npt

from .errors import LabError
from .units import KIB, MIB

_SOL_PACKET = 263
_PACKET_RX_RING, _PACKET_STATISTICS, _PACKET_VERSION = 5, 6, 10
_PACKET_VNET_HDR, _PACKET_FANOUT = 15, 18
_FANOUT_BY_CPU = 2
_TPACKET_V2 = 1
_TP_STATUS_USER = 1
_SO_ATTACH_FILTER = 26
_ETH_P_ALL = 3
# The IP header has a fixed offset in a frame, with an Ethernet header before it or, on tun, none.
_ETHERNET_HEADER_BYTES = 14
_IP_OFFSET = 90
_MAC_OFFSETS = {_IP_OFFSET - _ETHERNET_HEADER_BYTES, _IP_OFFSET}
_IP_HEADER_BYTES = 20
_UDP_HEADER_BYTES = 8
_CAPTURED_BYTES = 48
# One ring for all cores costs a tenth of a busy cluster's CPU time, mostly on the ring's lock.
_MAX_RING_COUNT = 16
_TOTAL_RING_BYTES = 256 * MIB
_RING_BLOCK_BYTES = 64 * KIB
_MAX_BATCH_FRAMES = 2048

# A ring frame: tpacket2_hdr, sockaddr_ll, virtio_net_hdr, then Ethernet, IPv4 and TCP headers.
_FRAME_FIELDS = {
    "status": ("=u4", 0),
    "length": ("=u4", 4),
    "mac_offset": ("=u2", 12),
    "seconds": ("=u4", 16),
    "nanoseconds": ("=u4", 20),
    "interface": ("=i4", 36),
    "packet_type": ("u1", 42),
    "ethernet_gso_size": ("=u2", _IP_OFFSET - _ETHERNET_HEADER_BYTES - 6),
    "tun_gso_size": ("=u2", _IP_OFFSET - 6),
    "protocol": ("u1", _IP_OFFSET + 9),
    "source_port": (">u2", _IP_OFFSET + 20),
    "destination_port": (">u2", _IP_OFFSET + 22),
    "tcp_header_words": ("u1", _IP_OFFSET + 32),
}
_FRAME = np.dtype(
    {
        "names": list(_FRAME_FIELDS),
        "formats": [field_format for field_format, _ in _FRAME_FIELDS.values()],
        "offsets": [offset for _, offset in _FRAME_FIELDS.values()],
        "itemsize": 128,
    }
)

_Counts = npt.NDArray[np.int64]

# Classic BPF opcodes, and the offsets at which a program loads a packet's metadata.
_LOAD_WORD, _LOAD_HALF, _LOAD_BYTE = 0x20, 0x28, 0x30
_JUMP_EQUAL, _JUMP_AT_LEAST, _RETURN = 0x15, 0x35, 0x06
_PROTOCOL_OFFSET, _PACKET_TYPE_OFFSET, _INTERFACE_OFFSET = 0xFFFFF000, 0xFFFFF004, 0xFFFFF008
_IP_HEADER_OFFSET = 0xFFF00000


def _assemble_filter(ports: range, first_receiving_interface: int) -> bytes:
    """A jump's second and third fields are how many instructions to skip if true and if false."""
    instructions = [
        (_LOAD_WORD, 0, 0, _PACKET_TYPE_OFFSET),
        (_JUMP_EQUAL, 2, 0, socket.PACKET_OUTGOING),
        (_LOAD_WORD, 0, 0, _INTERFACE_OFFSET),
        (_JUMP_AT_LEAST, 0, 12, first_receiving_interface),
        (_LOAD_HALF, 0, 0, _PROTOCOL_OFFSET),
        (_JUMP_EQUAL, 0, 10, 0x0800),  # IPv4
        (_LOAD_BYTE, 0, 0, _IP_HEADER_OFFSET + 9),
        (_JUMP_EQUAL, 1, 0, socket.IPPROTO_UDP),
        (_JUMP_EQUAL, 0, 7, socket.IPPROTO_TCP),
        (_LOAD_HALF, 0, 0, _IP_HEADER_OFFSET + 20),  # Source port
        (_JUMP_AT_LEAST, 0, 1, ports.start),
        (_JUMP_AT_LEAST, 0, 3, ports.stop),
        (_LOAD_HALF, 0, 0, _IP_HEADER_OFFSET + 22),  # Destination port
        (_JUMP_AT_LEAST, 0, 2, ports.start),
        (_JUMP_AT_LEAST, 1, 0, ports.stop),
        (_RETURN, 0, 0, _CAPTURED_BYTES),
        (_RETURN, 0, 0, 0),
    ]
    return b"".join(struct.pack("HBBI", *instruction) for instruction in instructions)


class _Ring:
    def __init__(self, program: bytes, size_bytes: int) -> None:
        self._socket = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(_ETH_P_ALL))
        buffer = ctypes.create_string_buffer(program)
        program_header = struct.pack("HP", len(program) // 8, ctypes.addressof(buffer))
        self._socket.setsockopt(socket.SOL_SOCKET, _SO_ATTACH_FILTER, program_header)
        self._socket.setsockopt(_SOL_PACKET, _PACKET_VERSION, _TPACKET_V2)
        self._socket.setsockopt(_SOL_PACKET, _PACKET_VNET_HDR, 1)
        group = _FANOUT_BY_CPU << 16 | os.getpid() & 0xFFFF
        self._socket.setsockopt(_SOL_PACKET, _PACKET_FANOUT, group)
        block_count = size_bytes // _RING_BLOCK_BYTES
        size_bytes = block_count * _RING_BLOCK_BYTES
        layout = (_RING_BLOCK_BYTES, block_count, _FRAME.itemsize, size_bytes // _FRAME.itemsize)
        self._socket.setsockopt(_SOL_PACKET, _PACKET_RX_RING, struct.pack("IIII", *layout))
        self._frames = np.frombuffer(mmap.mmap(self._socket.fileno(), size_bytes), _FRAME)
        self._next_index = 0
        self.take_drop_count()

    def take_frames(self) -> Iterator[bytes]:
        while True:
            batch = self._frames[self._next_index : self._next_index + _MAX_BATCH_FRAMES]
            unfilled = np.flatnonzero(batch["status"] & _TP_STATUS_USER == 0)
            filled = batch[: unfilled[0]] if len(unfilled) else batch
            yield filled.view(np.uint8).tobytes()
            filled["status"] = 0
            self._next_index = (self._next_index + len(filled)) % len(self._frames)
            if len(unfilled):
                return

    def take_drop_count(self) -> int:
        statistics = self._socket.getsockopt(_SOL_PACKET, _PACKET_STATISTICS, 8)
        return int(struct.unpack("II", statistics)[1])


class PacketCapture:
    """Captures IPv4 TCP and UDP packets to or from `ports`, from its construction on.

    It takes transmitted packets on every interface, and received ones on interfaces whose index
    is at least `first_receiving_interface`.
    """

    def __init__(self, ports: range, first_receiving_interface: int) -> None:
        program = _assemble_filter(ports, first_receiving_interface)
        ring_count = min(os.cpu_count() or 1, _MAX_RING_COUNT)
        self._rings = [_Ring(program, _TOTAL_RING_BYTES // ring_count) for _ in range(ring_count)]

    def take_frames(self) -> npt.NDArray[np.void]:
        """Returns the frames since the last call, in no order. Raises if any was dropped."""
        chunks = [chunk for ring in self._rings for chunk in ring.take_frames()]
        if drop_count := sum(ring.take_drop_count() for ring in self._rings):
            raise LabError(f"the packet capture's ring overflowed: drop_count={drop_count}")
        frames = np.frombuffer(b"".join(chunks), _FRAME)
        if offsets := set(np.unique(frames["mac_offset"])) - _MAC_OFFSETS:
            raise LabError(f"a link is neither Ethernet nor tun: mac_offset={offsets.pop()}")
        return frames


def measure_frames(frames: npt.NDArray[np.void]) -> tuple[_Counts, _Counts]:
    """Returns each packet's payload bytes, and its bytes as Ethernet frames on a wire."""
    link_header_bytes = _IP_OFFSET - frames["mac_offset"].astype(np.int64)
    tcp_header_bytes = (frames["tcp_header_words"] >> 4).astype(np.int64) * 4
    is_udp = frames["protocol"] == socket.IPPROTO_UDP
    header_bytes = _IP_HEADER_BYTES + np.where(is_udp, _UDP_HEADER_BYTES, tcp_header_bytes)
    payload_bytes = frames["length"] - link_header_bytes - header_bytes
    gso_size = np.where(link_header_bytes, frames["ethernet_gso_size"], frames["tun_gso_size"])
    segment_count = np.where(gso_size > 0, -(-payload_bytes // np.maximum(gso_size, 1)), 1)
    return payload_bytes, payload_bytes + segment_count * (_ETHERNET_HEADER_BYTES + header_bytes)
