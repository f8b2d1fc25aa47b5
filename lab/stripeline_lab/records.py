"""Files of records, one JSON object per line. A name that ends in .gz means compression."""

import gzip
import json
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Literal, NamedTuple, TextIO, TypeVar

T = TypeVar("T")


def _open_file(path: Path, mode: Literal["rt", "wt"]) -> TextIO:
    return gzip.open(path, mode) if path.suffix == ".gz" else path.open(mode)


def write_records(path: Path, records: Iterable[NamedTuple]) -> None:
    with _open_file(path, "wt") as file:
        file.writelines(json.dumps(record._asdict()) + "\n" for record in records)


def read_records(path: Path, record_type: Callable[..., T]) -> list[T]:
    with _open_file(path, "rt") as file:
        return [record_type(**json.loads(line)) for line in file]
