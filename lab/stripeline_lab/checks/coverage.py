"""Finds out which files and stripes hold each byte of each value."""

from collections import defaultdict
from collections.abc import Iterable, Iterator
from typing import Generic, NamedTuple, TypeVar

from ..block_content import LITERAL, Fragment
from ..dataset import IDENTIFYING_BYTES, Value, generate_content
from ..inventory import StoredFile

T = TypeVar("T")


class Segment(NamedTuple, Generic[T]):
    """A range of a value whose bytes all have the same containers, which may be none."""

    value: Value
    length: int
    containers: frozenset[T]


def list_committed_fragments(file: StoredFile, length: int) -> list[Fragment]:
    return [fragment for fragment in file.fragments if fragment.end_position <= length]


class Coverage(Generic[T]):
    """A container is whatever holds fragments: a file, a block or a stripe."""

    def __init__(self, contents: Iterable[tuple[T, Iterable[Fragment]]]) -> None:
        self._ranges: dict[int, list[tuple[int, int, T]]] = defaultdict(list)
        self._literals: dict[bytes, set[T]] = defaultdict(set)
        for container, fragments in contents:
            for fragment in fragments:
                if fragment.offset == LITERAL:
                    self._literals[fragment.generate_bytes()].add(container)
                else:
                    end_offset = fragment.offset + fragment.length
                    self._ranges[fragment.tag].append((fragment.offset, end_offset, container))

    def list_segments(self, values: Iterable[Value]) -> Iterator[Segment[T]]:
        for value in values:
            ranges = self._ranges.get(value.tag, [])
            limits = {min(offset, value.size) for item in ranges for offset in item[:2]}
            offsets = sorted(limits | {0, value.size})
            for start, end in zip(offsets, offsets[1:]):
                containers = {item for first, last, item in ranges if first <= start < last}
                if end - start < IDENTIFYING_BYTES:
                    content = generate_content(value.tag, end - start, start)
                    containers |= self._literals.get(content, set())
                yield Segment(value, end - start, frozenset(containers))

    def count_bytes(self, values: Iterable[Value]) -> int:
        """Returns how many bytes of `values` are in any container."""
        return sum(segment.length for segment in self.list_segments(values) if segment.containers)
