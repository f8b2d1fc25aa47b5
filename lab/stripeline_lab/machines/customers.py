"""A machine's share of the customers: the initial uploads, the workload and the final reads."""

import asyncio
from collections.abc import Sequence
from multiprocessing.connection import Connection

from ..bulk_transfer import create_buckets
from ..compiled_client import OK, CompiledClient, Request, Result
from ..dataset import Value, create_dataset
from ..errors import LabError
from ..history import Operation
from ..linux import raise_priority
from ..records import read_records
from ..units import MIB
from ..verification import read_final_values
from ..workload import Workload, serve_workload
from .machine import HISTORY_FILE, Machine

_MAX_TRANSFER_CONNECTIONS = 64
_TRANSFER_BYTES_IN_FLIGHT = 128 * MIB
_ATTEMPT_COUNT = 10


def _list_own_values(machine: Machine) -> list[Value]:
    index, count = machine.get_client_share()
    return create_dataset(machine.scenario).list_values()[index::count]


def _transfer_values(client: CompiledClient, method: str, values: Sequence[Value]) -> list[Result]:
    total_bytes = max(sum(value.size for value in values), 1)
    connection_count = _TRANSFER_BYTES_IN_FLIGHT * len(values) // total_bytes
    return client.run_requests(
        [Request(method, value, range(value.size)) for value in values],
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


def read_written_keys(machine: Machine, client: CompiledClient) -> list[Operation]:
    """Reads the keys that this machine's customers wrote or deleted during the recording."""
    history = read_records(machine.output_directory / HISTORY_FILE, Operation)
    dataset = create_dataset(machine.scenario)
    return read_final_values(client.access, dataset, history, all_keys=False)


def serve_customers(machine: Machine, client: CompiledClient, connection: Connection) -> None:
    """Worker body, as `serve_workload`. All machines agree on which objects are popular."""
    raise_priority()
    dataset, share = create_dataset(machine.scenario), machine.get_client_share()
    serve_workload(Workload(machine.scenario, dataset, client.access, share=share), connection)
