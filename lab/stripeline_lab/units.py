"""Sizes, durations and rates as scenario files write them."""

import re

KIB = 1024
MIB = 1024 * KIB
GIB = 1024 * MIB
BYTES_PER_MEGABIT = 1e6 / 8

_SIZE_UNITS = {"": 1.0, "B": 1.0}
for _power, _prefix in enumerate("KMGTP", start=1):
    _SIZE_UNITS[f"{_prefix}B"] = 1000.0**_power
    _SIZE_UNITS[f"{_prefix}IB"] = 1024.0**_power
_DURATION_UNITS = {"ms": 0.001, "s": 1.0, "m": 60.0, "h": 3600.0, "d": 86400.0}
_NUMBER = r"\s*(\d+(?:\.\d+)?)\s*"
_DURATION_TERM = _NUMBER + r"(ms|s|m|h|d)\s*"


def parse_size(text: str) -> int:
    """Returns the bytes in a size such as "4MiB" or "1.2 PB". Raises ValueError."""
    match = re.fullmatch(_NUMBER + r"([A-Z]*)\s*", text.upper())
    if not match or match[2] not in _SIZE_UNITS:
        raise ValueError(f'expected a size such as "4MiB", got {text!r}')
    return round(float(match[1]) * _SIZE_UNITS[match[2]])


def parse_duration(text: str) -> float:
    """Returns the seconds in a duration such as "180s" or "1h30m". Raises ValueError."""
    if not re.fullmatch(f"(?:{_DURATION_TERM})+", text):
        raise ValueError(f'expected a duration such as "6h", got {text!r}')
    terms = re.findall(_DURATION_TERM, text)
    return sum(float(number) * _DURATION_UNITS[unit] for number, unit in terms)
