"""Runs inside a sandbox: sends archival traffic across the lab's network and prints counts."""

import functools
import json
import socket
import sys
import threading
import time

from stripeline_lab.linux import run_command
from stripeline_lab.network import Network, get_tap_point
from stripeline_lab.scenario import Rack
from stripeline_lab.topology import NODE_PORT, Host
from stripeline_lab.traffic import ARCHIVAL, serve_traffic
from stripeline_lab.workers import Worker

PAYLOAD_BYTES = 3_000_000
RACKS = [
    Rack(f"r{index}", (f"r{index}n0", f"r{index}n1"), 125e6, 6.25e6, None, None, 1, None)
    for index in range(2)
]
HOSTS = [
    Host(name, "node", f"10.1.{rack_index}.{index + 1}", rack)
    for rack_index, rack in enumerate(RACKS)
    for index, name in enumerate(rack.node_names)
]


def transfer_payload(network: Network) -> None:
    address = (HOSTS[2].address, NODE_PORT + 1)
    with network.namespaces["r1n0"].enter():
        listener = socket.create_server(address)
    with network.namespaces["r0n0"].enter():
        sender = socket.create_connection(address)
    with listener, sender, listener.accept()[0] as receiver:
        threading.Thread(target=sender.sendall, args=(bytes(PAYLOAD_BYTES),)).start()
        receiver.recv(PAYLOAD_BYTES, socket.MSG_WAITALL)
    with network.namespaces["r0n0"].enter(), socket.socket(type=socket.SOCK_DGRAM) as notices:
        with network.namespaces["r1n0"].enter(), socket.socket(type=socket.SOCK_DGRAM) as sink:
            sink.bind(address)
            notices.sendto(bytes(20), address)
            sink.recv(20)


def is_datagram_delivered(network: Network, source: Host, destination: Host) -> bool:
    with network.namespaces[destination.name].enter():
        receiver = socket.socket(type=socket.SOCK_DGRAM)
    with network.namespaces[source.name].enter():
        sender = socket.socket(type=socket.SOCK_DGRAM)
    with receiver, sender:
        receiver.bind((destination.address, 0))
        receiver.settimeout(1)
        sender.sendto(b"probe", receiver.getsockname())
        try:
            return receiver.recv(16) == b"probe"
        except TimeoutError:
            return False


def read_shaper_bytes(device: str) -> int:
    qdiscs = json.loads(run_command(["tc", "-s", "-j", "qdisc", "show", "dev", device, "root"]))
    return int(qdiscs[0]["bytes"])


def main() -> None:
    network = Network(RACKS, HOSTS, sys.argv[1])
    network.add_shapers()
    recorder = Worker(
        "recorder",
        functools.partial(
            serve_traffic, {link: get_tap_point(link) for link in network.links}, [NODE_PORT]
        ),
    )
    recorder.call("recent")
    network.set_rate_factor("r1", 0.5)
    transfer_payload(network)
    time.sleep(1)  # For the closing handshake.
    traffic = recorder.call("finish")
    with network.namespaces["r0n0"].enter():
        shaper_bytes = {"r0n0.link.out": read_shaper_bytes("eth0")}
    shaper_bytes |= {
        name: read_shaper_bytes(device)
        for name, device in (
            ("r0.uplink.out", "r0"),
            ("r1.uplink.in", "core-r1"),
            ("r1n0.link.in", "r1n0"),
            ("r1.uplink.out", "r1"),
        )
    }
    deliveries = {}
    for owner, one_way in (("r0", False), ("r0", True), ("r0n0", True)):
        network.add_partition("probe", owner, one_way)
        deliveries[f"{owner} {one_way=}"] = [
            is_datagram_delivered(network, HOSTS[source], HOSTS[destination])
            for source, destination in ((0, 2), (2, 0), (0, 1))
        ]
        network.remove_partition("probe")
    print(
        json.dumps(
            {
                "shaper_bytes": shaper_bytes,
                "series": {
                    link.name: traffic.wire_bytes[:, ARCHIVAL, index].tolist()
                    for index, link in enumerate(traffic.links)
                },
                "payload_bytes": {
                    link.name: int(count)
                    for link, count in zip(traffic.links, traffic.archival_payload_bytes)
                },
                "deliveries": deliveries,
            }
        )
    )


if __name__ == "__main__":
    main()
