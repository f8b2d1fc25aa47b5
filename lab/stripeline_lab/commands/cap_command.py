"""`stripeline-lab cap`: the cap check for a machine that is one rack of a running cluster."""

import argparse
import json
import signal
import socket
import threading
import tomllib
from pathlib import Path

from ..admin import read_cluster_file
from ..checks.cap import check_cap
from ..errors import LabError
from ..topology import Link
from ..traffic import ARCHIVAL, POLL_INTERVAL_S, TrafficRecorder
from ..units import BYTES_PER_MEGABIT
from .arguments import Subparsers, add_command, parse_positive_number


def define_commands(subparsers: Subparsers) -> None:
    parser = add_command(subparsers, "cap", check_interface)
    parser.add_argument("--cluster", type=Path, required=True, help="cluster.json")
    parser.add_argument("--interface", required=True, help="the rack's uplink, such as eth0")
    parser.add_argument("--uplink-mbit-s", type=parse_positive_number, required=True)
    parser.add_argument("--share", type=parse_positive_number, required=True)


def check_interface(arguments: argparse.Namespace) -> int:
    """Counts archival bytes on an interface until SIGINT or SIGTERM, then checks the cap."""
    config_text = Path(read_cluster_file(arguments.cluster)["config"]).read_text("utf-8-sig")
    node_ports = {node["port"] for node in tomllib.loads(config_text)["nodes"]}
    interface = socket.if_nametoindex(arguments.interface)
    bytes_per_s = arguments.uplink_mbit_s * BYTES_PER_MEGABIT
    links = [Link(arguments.interface, True, way, bytes_per_s, None) for way in ("out", "in")]
    stop_requested = threading.Event()
    for signal_number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(signal_number, lambda *_: stop_requested.set())
    recorder = TrafficRecorder(links, [(interface, True), (interface, False)], node_ports)
    while not stop_requested.wait(POLL_INTERVAL_S):
        recorder.count_packets()
    traffic = recorder.finish()
    result = check_cap(traffic, arguments.share, [], traffic.start_time)
    wire_bytes = traffic.wire_bytes[:, ARCHIVAL].sum(axis=0).tolist()
    summary = {
        "cap_peak_ratio": result.peak_ratio,
        "cap_peak_link": result.peak_link,
        "archival_wire_bytes": {link.direction: count for link, count in zip(links, wire_bytes)},
        "archival_payload_bytes_out": int(traffic.archival_payload_bytes[0]),
    }
    print(json.dumps(summary))
    if not any(wire_bytes):
        raise LabError(f"no archival packet was seen on interface={arguments.interface}")
    if result.violations:
        raise LabError(f"the cap was exceeded: {result.violations[0].detail}")
    return 0
