"""A machine's share of the customers: its uploads, its open-loop reads and the final reads."""

import asyncio
import threading
import time
from collections.abc import Iterator, Sequence

from ..bulk_transfer import create_buckets
from ..compiled_client import OK, CompiledClient, Request, Result
from ..dataset import Value, compute_mean_size, create_dataset, create_random
from ..errors import LabError
from ..units import MIB
from ..workload import ReadSampler
from .machine import Machine

_MAX_TRANSFER_CONNECTIONS = 64
_TRANSFER_BYTES_IN_FLIGHT = 128 * MIB
_ATTEMPT_COUNT = 10
_READ_CONNECTION_COUNT = 256
# How long before its due time a read is handed to the client program.
_READ_LEAD_S = 1.0


def _list_own_values(machine: Machine) -> list[Value]:
    index, count = machine.get_client_share()
    return create_dataset(machine.scenario).list_values()[index::count]


def _transfer_values(client: CompiledClient, method: str, values: Sequence[Value]) -> list[Result]:
    total_bytes = max(sum(value.size for value in values), 1)
    connection_count = _TRANSFER_BYTES_IN_FLIGHT * len(values) // total_bytes
    return client.run_requests(
        (Request(method, value, range(value.size)) for value in values),
        min(max(connection_count, 2), _MAX_TRANSFER_CONNECTIONS),
    )


def upload_values(machine: Machine, client: CompiledClient) -> list[Result]:
    """Repeats failed uploads. Returns every attempt."""
    asyncio.run(create_buckets(client.access))
    values, attempts = _list_own_values(machine), []
    for _ in range(_ATTEMPT_COUNT):
        results = _transfer_values(client, "PUT", values)
        attempts += results
        values = [value for value, result in zip(values, results) if result.outcome != OK]
        if not values:
            return attempts
    cause = next(result.cause for result in results if result.outcome != OK)
    raise LabError(f"loading failed: object_count={len(values)} {cause}")


def read_values(machine: Machine, client: CompiledClient) -> list[Result]:
    return _transfer_values(client, "GET", _list_own_values(machine))


def run_reads(
    machine: Machine, client: CompiledClient, stop_requested: threading.Event
) -> list[Result]:
    """Reads at Poisson arrival times. All machines agree on which objects are popular."""
    scenario = machine.scenario
    assert scenario.reads
    reads, sampler = scenario.reads, ReadSampler(scenario, create_dataset(scenario))
    index, count = machine.get_client_share()
    generator = create_random(scenario.seed, f"read/{index}")
    rate_per_s = reads.bytes_per_s / compute_mean_size(reads.sizes) / count

    def generate_requests() -> Iterator[Request]:
        due_time = time.time() + _READ_LEAD_S
        while not stop_requested.wait(max(due_time - _READ_LEAD_S - time.time(), 0)):
            yield Request("GET", *sampler.draw_read(reads, generator), due_time)
            due_time += generator.expovariate(rate_per_s)

    return client.run_requests(generate_requests(), _READ_CONNECTION_COUNT)
