"""The checker. It sees only client histories, disks, packet counts and the list of stripes."""

from typing import NamedTuple


class Violation(NamedTuple):
    check: str  # The name in docs/guarantees.md.
    detail: str
