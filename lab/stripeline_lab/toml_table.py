"""Strict, typed access to TOML tables, command-line overrides of their values, and output."""

import json
import math
import tomllib
from collections.abc import Callable, Sequence
from typing import Any, NoReturn, TypeVar

from .errors import LabError

T = TypeVar("T")


class TomlTable:
    """Reads keys by type. A key without a default is required; `finish` rejects unread keys."""

    def __init__(self, values: dict[str, Any], prefix: str) -> None:
        self._values = values
        self._prefix = prefix
        self._unread_keys = set(values)
        self._children: list[TomlTable] = []

    def __contains__(self, key: str) -> bool:
        return key in self._values

    def reject_key(self, key: str, cause: str) -> NoReturn:
        raise LabError(f"{self._prefix}{key}: {cause}")

    def get_value(self, key: str, types: tuple[type, ...], default: Any = None) -> Any:
        self._unread_keys.discard(key)
        value = self._values.get(key, default)
        if value is None:
            self.reject_key(key, "required key is missing")
        if type(value) not in types:
            self.reject_key(key, f"expected {types[0].__name__}, got {value!r}")
        return value

    def get_integer(
        self, key: str, minimum: int, maximum: float = math.inf, default: int | None = None
    ) -> int:
        value = int(self.get_value(key, (int,), default))
        if not minimum <= value <= maximum:
            self.reject_key(key, f"expected a value in [{minimum}, {maximum}], got {value}")
        return value

    def get_number(
        self, key: str, default: float | None = None, maximum: float = math.inf
    ) -> float:
        """Returns a finite number in [0, maximum]."""
        value = float(self.get_value(key, (float, int), default))
        if not (0 <= value <= maximum and math.isfinite(value)):
            self.reject_key(key, f"expected a finite value in [0, {maximum}], got {value}")
        return value

    def get_positive_number(self, key: str, maximum: float = math.inf) -> float:
        value = self.get_number(key, maximum=maximum)
        if value == 0:
            self.reject_key(key, "expected a value above 0")
        return value

    def get_optional_positive_number(self, key: str, maximum: float = math.inf) -> float | None:
        return self.get_positive_number(key, maximum) if key in self else None

    def get_string(self, key: str, default: str | None = None) -> str:
        return str(self.get_value(key, (str,), default))

    def get_choice(self, key: str, choices: Sequence[str], default: str | None = None) -> str:
        value = self.get_string(key, default)
        if value not in choices:
            self.reject_key(key, f"expected one of {', '.join(choices)}, got {value!r}")
        return value

    def get_parsed(
        self, key: str, value_type: type, parse: Callable[[Any], T], default: Any = None
    ) -> T:
        """Returns `parse(value)`; a ValueError becomes an error that names the key."""
        try:
            return parse(self.get_value(key, (value_type,), default))
        except ValueError as error:
            self.reject_key(key, str(error))

    def get_table(self, key: str) -> "TomlTable":
        """Returns a child table, which is empty if the key is absent."""
        return self._add_child(key, self.get_value(key, (dict,), {}))

    def get_tables(self, key: str) -> list["TomlTable"]:
        items = self.get_value(key, (list,), [])
        return [self._add_child(f"{key}.{index}", item) for index, item in enumerate(items)]

    def finish(self) -> None:
        """Rejects the first key of this table or a child that was never read."""
        if self._unread_keys:
            self.reject_key(min(self._unread_keys), "unknown key")
        for child in self._children:
            child.finish()

    def _add_child(self, key: str, values: Any) -> "TomlTable":
        if not isinstance(values, dict):
            self.reject_key(key, f"expected a table, got {values!r}")
        self._children.append(TomlTable(values, f"{self._prefix}{key}."))
        return self._children[-1]


def apply_override(document: dict[str, Any], assignment: str) -> None:
    """Applies "racks.0.count=4". A value that is not valid TOML is taken as a string."""
    path, separator, text = assignment.partition("=")
    if not separator:
        raise LabError(f"override {assignment!r}: expected KEY=VALUE")
    try:
        value = tomllib.loads(f"value = {text}")["value"]
    except tomllib.TOMLDecodeError:
        value = text
    *parents, leaf = path.strip().split(".")
    container: Any = document
    try:
        for part in parents:
            is_array = isinstance(container, list)
            container = container[int(part)] if is_array else container.setdefault(part, {})
        container[int(leaf) if isinstance(container, list) else leaf] = value
    except (ValueError, IndexError, TypeError, AttributeError):
        raise LabError(f"override {assignment!r}: no such table or index: {path}") from None


def format_toml(document: dict[str, Any]) -> str:
    """Formats scalars, tables and arrays of tables. A key whose value is None is left out."""

    def format_keys(table: dict[str, Any]) -> list[str]:
        return [f"{key} = {json.dumps(value)}" for key, value in table.items() if value is not None]

    lines = format_keys(
        {key: value for key, value in document.items() if not isinstance(value, (dict, list))}
    )
    for name, content in document.items():
        if isinstance(content, dict):
            lines += [f"\n[{name}]", *format_keys(content)]
        elif isinstance(content, list):
            for table in content:
                lines += [f"\n[[{name}]]", *format_keys(table)]
    return "\n".join(lines) + "\n"
