"""Loads a dataset through S3 and reads it back, from several processes."""

import asyncio
import functools
from collections.abc import Awaitable, Callable, Sequence
from typing import TypeVar

from .dataset import COLD_BUCKET, HOT_BUCKET, Dataset, Value
from .errors import LabError
from .history import Operation, read_range, write_value
from .s3 import S3Access, S3Client
from .units import MIB
from .workers import get_process_count, map_in_processes

T = TypeVar("T")

FINAL_PHASE = "final"
_MAX_REQUESTS_PER_PROCESS = 64
_MAX_BYTES_PER_PROCESS = 32 * MIB
_ATTEMPT_COUNT = 10
_RETRY_DELAY_S = 1.0
_BUCKET_EXISTS_STATUS = 409


def load_dataset(access: S3Access, dataset: Dataset) -> None:
    asyncio.run(create_buckets(access))
    values = dataset.list_values()
    for operation in _transfer_all(access, write_value, values, values):
        if operation.error:
            raise LabError(f"loading failed: key={operation.key} {operation.error}")


def read_objects(access: S3Access, versions_of_keys: Sequence[list[Value]]) -> list[Operation]:
    """Reads each key in full and returns its last attempt."""
    values = [versions[0] for versions in versions_of_keys]
    operations = _transfer_all(access, _read_object, versions_of_keys, values)
    return [operation._replace(phase=FINAL_PHASE) for operation in operations]


async def _read_object(client: S3Client, versions: list[Value]) -> Operation:
    return await read_range(client, versions, None)


async def create_buckets(access: S3Access) -> None:
    client = S3Client(access)
    for bucket in (COLD_BUCKET, HOT_BUCKET):
        for _ in range(_ATTEMPT_COUNT):
            response = await client.send_request("PUT", bucket)
            if response.status in (200, _BUCKET_EXISTS_STATUS):
                break
            await asyncio.sleep(_RETRY_DELAY_S)
        else:
            raise LabError(f"CreateBucket failed: bucket={bucket} {response.describe()}")
    client.close()


def _transfer_all(
    access: S3Access,
    transfer: Callable[[S3Client, T], Awaitable[Operation]],
    items: Sequence[T],
    values: Sequence[Value],
) -> list[Operation]:
    if not items:
        return []
    mean_size = sum(value.size for value in values) // len(values)
    concurrency = min(max(_MAX_BYTES_PER_PROCESS // mean_size, 1), _MAX_REQUESTS_PER_PROCESS)
    shard_count = min(max(get_process_count() // 2, 1), len(items))
    shards = [items[index::shard_count] for index in range(shard_count)]
    results = map_in_processes(
        functools.partial(_transfer_shard, access, transfer, concurrency), shards
    )
    return [operation for operations in results for operation in operations]


def _transfer_shard(
    access: S3Access,
    transfer: Callable[[S3Client, T], Awaitable[Operation]],
    concurrency: int,
    items: Sequence[T],
) -> list[Operation]:
    """Transfers `items` with retries. Each task stops at its first item that keeps failing."""
    operations = []
    remaining_items = iter(items)
    client = S3Client(access)

    async def transfer_remaining_items() -> None:
        for item in remaining_items:
            for _ in range(_ATTEMPT_COUNT):
                operation = await transfer(client, item)
                if not operation.error:
                    break
                await asyncio.sleep(_RETRY_DELAY_S)
            operations.append(operation)
            if operation.error:
                return

    async def run_tasks() -> None:
        await asyncio.gather(*(transfer_remaining_items() for _ in range(concurrency)))
        client.close()

    asyncio.run(run_tasks())
    return operations
