"""Runs inside a sandbox: counts one SYN in each direction of a link without Ethernet headers."""

import fcntl
import json
import os
import socket
import struct

from stripeline_lab.linux import run_command
from stripeline_lab.topology import NODE_PORT, Link
from stripeline_lab.traffic import ARCHIVAL, TrafficRecorder

TUNSETIFF = 0x400454CA
IFF_TUN_WITHOUT_PACKET_INFO = 0x1001


def main() -> None:
    tunnel = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(tunnel, TUNSETIFF, struct.pack("16sH22x", b"tun0", IFF_TUN_WITHOUT_PACKET_INFO))
    run_command(["ip", "-batch", "-"], ["address add 10.1.0.1/24 dev tun0", "link set tun0 up"])
    interface = socket.if_nametoindex("tun0")
    links = [Link("r0", True, direction, 1e6, None) for direction in ("out", "in")]
    recorder = TrafficRecorder(links, [(interface, True), (interface, False)], [NODE_PORT])
    with socket.socket() as client:
        client.setblocking(False)
        client.connect_ex(("10.1.0.2", NODE_PORT + 1))
        while (packet := os.read(tunnel, 2048))[0] >> 4 != 4:  # Skips IPv6 router solicitations.
            pass
    os.write(tunnel, packet)
    wire_bytes = recorder.finish().wire_bytes[:, ARCHIVAL].sum(axis=0).tolist()
    print(json.dumps({"ip_bytes": len(packet), "wire_bytes": wire_bytes}))


if __name__ == "__main__":
    main()
