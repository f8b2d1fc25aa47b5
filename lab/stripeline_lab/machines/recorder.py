"""Records one machine under its customers and faults: uplink, files, processors and metrics."""

import contextlib
import functools
import http.client
import itertools
import json
import socket
import threading
import time
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from ..cpu_usage import SAMPLE_INTERVAL_S, take_cpu_sample
from ..file_events import FileLog, serve_file_events
from ..history import Operation
from ..linux import find_interface
from ..periodic import collect_periodically
from ..records import write_records
from ..scenario import Rack
from ..topology import list_links
from ..traffic import Traffic, serve_traffic
from ..workers import Worker
from ..workload import ARCHIVAL_PHASE, WARM_UP_PHASE, Phase
from .customers import serve_customers
from .faults import inject_faults
from .machine import (
    CPU_FILE,
    FAULTS_FILE,
    FILE_EVENTS_FILE,
    HISTORY_FILE,
    MACHINE_FILE,
    METRICS_FILE,
    SEEN_FILES_FILE,
    TRAFFIC_FILE,
    Machine,
)

_METRICS_PORT_OFFSET = 3
_METRICS_TIMEOUT_S = 5
_METRICS_INTERVALS_S = {"meta": 1, "archiver": 1, "gateway": 2, "node": 600}


class MetricsSample(NamedTuple):
    time: float
    process: str
    # In Prometheus' format, without comments. Empty after a timeout, None if nothing listens.
    text: str | None


def record_machine(machine: Machine, start_time: float, stop_requested: threading.Event) -> None:
    """Writes machine.json once it records, and the other files after `stop_requested`.

    Deletes, overwrites, bursts and faults count from `start_time`, when the job starts.
    """
    directory, rack, client = machine.output_directory, machine.find_rack(), machine.create_client()
    customers = client and Worker("client", functools.partial(serve_customers, machine, client))
    with contextlib.ExitStack() as stack:
        if rack:
            stack.enter_context(_record_rack(machine, rack))
        if customers:
            customers.call(Phase(WARM_UP_PHASE))
        cpu_samples = stack.enter_context(collect_periodically(take_cpu_sample, SAMPLE_INTERVAL_S))
        scrapes = [
            stack.enter_context(
                collect_periodically(functools.partial(_scrape_metrics, machine, role), interval_s)
            )
            for role, interval_s in _METRICS_INTERVALS_S.items()
        ]
        description = {"host": machine.host, "rack": rack and rack.name, "start_time": time.time()}
        (directory / MACHINE_FILE).write_text(json.dumps(description))
        with inject_faults(machine, start_time) as faults:
            stop_requested.wait(start_time - time.time())
            if customers:
                customers.call(Phase(ARCHIVAL_PHASE))
            stop_requested.wait()
        if customers:
            write_records(directory / HISTORY_FILE, map(_round_times, customers.call(None)))
    write_records(directory / FAULTS_FILE, faults)
    write_records(directory / CPU_FILE, cpu_samples)
    write_records(directory / METRICS_FILE, itertools.chain(*itertools.chain(*scrapes)))


def _round_times(operation: Operation) -> Operation:
    """Rounds to 0.1 ms, which halves the compressed size of a history."""
    return operation._replace(
        scheduled_time=round(operation.scheduled_time, 4),
        start_time=round(operation.start_time, 4),
        end_time=round(operation.end_time, 4),
    )


@contextlib.contextmanager
def _record_rack(machine: Machine, rack: Rack) -> Iterator[None]:
    interface = find_interface(socket.gethostbyname(machine.host))
    tap_points = {
        link: (interface, link.direction == "out") for link in list_links([rack]) if link.is_uplink
    }
    processes = machine.admin.description["processes"]
    ports = {process["port"] for process in processes if process["role"] == "node"}
    traffic_worker = Worker("traffic recorder", functools.partial(serve_traffic, tap_points, ports))
    file_worker = Worker(
        "file event recorder", functools.partial(serve_file_events, machine.list_disks())
    )
    # Each answers only once it records.
    traffic_worker.call("recent")
    file_worker.call(("list", None))
    yield
    log: FileLog = file_worker.call(("list", None))
    write_records(machine.output_directory / FILE_EVENTS_FILE, log.events)
    write_records(machine.output_directory / SEEN_FILES_FILE, log.files.values())
    traffic: Traffic = traffic_worker.call("finish")
    np.savez_compressed(
        machine.output_directory / TRAFFIC_FILE,
        start_time=traffic.start_time,
        wire_bytes=traffic.wire_bytes,
        archival_payload_bytes=traffic.archival_payload_bytes,
        repair_payload_bytes=traffic.repair_payload_bytes,
    )


def _fetch_metrics(host: str, port: int) -> str | None:
    connection = http.client.HTTPConnection(host, port, timeout=_METRICS_TIMEOUT_S)
    try:
        connection.request("GET", "/metrics")
        lines = connection.getresponse().read().decode().splitlines()
        return "\n".join(line for line in lines if not line.startswith("#"))
    except ConnectionRefusedError:
        return None
    except (OSError, http.client.HTTPException):
        return ""
    finally:
        connection.close()


def _scrape_metrics(machine: Machine, role: str) -> list[MetricsSample]:
    return [
        MetricsSample(
            time.time(),
            process["name"],
            _fetch_metrics(machine.host, process["port"] + _METRICS_PORT_OFFSET),
        )
        for process in machine.list_processes(role)
    ]
