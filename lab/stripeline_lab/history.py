"""What clients sent and got back. Times are Unix seconds on the clients' machine."""

import time
from collections.abc import Iterable, Sequence
from typing import NamedTuple

from .dataset import IDENTIFYING_BYTES, Dataset, Value, generate_content, identify_content
from .s3 import S3Client

# Values of Operation.tag that are no value's tag; tags are odd and positive.
ABSENT = 0
WRONG_BYTES = -1


class Operation(NamedTuple):
    kind: str  # get, put or delete
    key: str
    tag: int  # The value written or returned, ABSENT or WRONG_BYTES.
    size: int
    scheduled_time: float
    start_time: float
    end_time: float
    error: str = ""  # If set, a put or delete may take effect at any time after start_time.
    phase: str = ""


def index_values_by_key(dataset: Dataset, history: Iterable[Operation]) -> dict[str, list[Value]]:
    """Returns every value that each key may hold, oldest first."""
    values = {value.key: [value] for value in dataset.list_values()}
    for operation in history:
        if operation.kind == "put":
            value = Value(operation.key, operation.tag, operation.size)
            values.setdefault(operation.key, []).append(value)
    return values


async def read_range(
    client: S3Client, versions: Sequence[Value], byte_range: range | None
) -> Operation:
    """Reads a range of a key, or all of it, and compares each byte with the key's `versions`.

    Another client may have written the key, so the value that the bytes identify also counts.
    The check of the whole history rejects one that was never written to the key.
    """
    key, _, size = versions[0]
    start_time = time.time()
    response = await client.send_request("GET", key, byte_range=byte_range)
    end_time = time.time()
    tag, error = ABSENT, ""
    expected_range = byte_range or range(size)
    if response.status in (200, 206):
        identity = identify_content(response.body[:IDENTIFYING_BYTES])
        candidates = [value.tag for value in versions] + ([identity[0]] if identity else [])
        tag = next(
            (
                candidate
                for candidate in reversed(candidates)
                if response.body
                == generate_content(candidate, len(expected_range), expected_range.start)
            ),
            WRONG_BYTES,
        )
    elif response.status != 404:
        error = response.describe()
    return Operation("get", key, tag, len(expected_range), start_time, start_time, end_time, error)


async def write_value(client: S3Client, value: Value) -> Operation:
    """Puts `value`, or deletes its key if its tag is ABSENT."""
    kind = "delete" if value.tag == ABSENT else "put"
    body = generate_content(value.tag, value.size)
    start_time = time.time()
    response = await client.send_request(kind.upper(), value.key, body)
    error = "" if response.status in (200, 204) else response.describe()
    return Operation(kind, *value, start_time, start_time, time.time(), error)
