"""Files of records, one JSON object per line."""

import json
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import NamedTuple, TypeVar

T = TypeVar("T")


def write_records(path: Path, records: Iterable[NamedTuple]) -> None:
    with path.open("w") as file:
        file.writelines(json.dumps(record._asdict()) + "\n" for record in records)


def read_records(path: Path, record_type: Callable[..., T]) -> list[T]:
    with path.open() as file:
        return [record_type(**json.loads(line)) for line in file]
