"""The scenario file: a cluster, its data, its customers and its faults (docs/lab.md)."""

import tomllib
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any, NamedTuple

from .errors import LabError
from .toml_table import TomlTable, apply_override
from .units import BYTES_PER_MEGABIT, parse_duration, parse_size

PLACEMENTS = ("two-rack", "three-rack", "copyset", "any-node")
STRIPE_POLICIES = ("locality", "sequential", "random")
RACK_SKEW_ORDERS = ("random", "slow-first", "fast-first")
# The roles that each kind of fault can target.
FAULT_ROLES = {
    "kill": ("node", "rack", "meta", "archiver"),
    "pause": ("node", "rack", "meta", "archiver"),
    "partition": ("node", "rack", "meta", "archiver"),
    "wipe": ("node", "rack", "disk", "meta", "archiver"),
    "rollback": ("node", "rack", "disk", "meta"),
    "corrupt": ("node", "rack", "disk"),
    "disk-full": ("node", "rack", "disk"),
    "slow-link": ("node", "rack"),
    "throttle": ("node", "rack"),
    "disk-fail": ("node", "rack", "disk"),
    "disk-hang": ("node", "rack", "disk"),
    "disk-slow": ("node", "rack", "disk"),
}
_MAX_DISKS_PER_NODE = 100
# Two stored values, or two versions of one range, must differ with near certainty.
MIN_SIZE_BYTES = 16


class SizeClass(NamedTuple):
    """Sizes drawn log-uniformly from [minimum, maximum], with a weight by count."""

    minimum: int
    maximum: int
    weight: float


class DiskModel(NamedTuple):
    access_s: float
    bytes_per_s: float


@dataclass(frozen=True)
class Rack:
    name: str
    node_names: tuple[str, ...]
    node_bytes_per_s: float
    uplink_bytes_per_s: float
    link_share: float | None
    disk_used_fraction: float | None
    disks_per_node: int
    disk_model: DiskModel | None  # None for disks that are not emulated.


@dataclass(frozen=True)
class Data:
    cold_bytes: int
    hot_bytes: int
    object_sizes: tuple[SizeClass, ...]
    is_packed: bool  # False for `block_sizes`, where each object is one block.
    max_block_size: int | None
    placement: str
    is_link_aware: bool
    copysets_per_node: int
    node_skew: float
    rack_skew: float
    rack_skew_order: str


@dataclass(frozen=True)
class Archive:
    link_share: float
    disk_share: float
    stripe_policy: str
    max_pieces_per_rack: int
    window_s: float | None


class Burst(NamedTuple):
    at_s: float
    duration_s: float
    factor: float


@dataclass(frozen=True)
class Reads:
    bytes_per_s: float
    sizes: tuple[SizeClass, ...]
    zipf: float
    cold_fraction: float
    bursts: tuple[Burst, ...]


@dataclass(frozen=True)
class Writes:
    bytes_per_s: float
    deletes_per_s: float
    overwrites_per_s: float


@dataclass(frozen=True)
class Fault:
    at_s: float
    kind: str
    role: str  # node, rack, disk, meta or archiver
    selector: str  # any, busiest, leader or a name
    count: int
    duration_s: float | None
    factor: float
    one_way: bool


@dataclass(frozen=True)
class Scenario:
    name: str
    seed: int
    racks: tuple[Rack, ...]
    data: Data
    archive: Archive
    reads: Reads | None
    writes: Writes | None
    faults: tuple[Fault, ...]


def load_scenario(path: Path, overrides: Sequence[str] = (), scale: float = 1.0) -> Scenario:
    """Parses `path`. `scale` multiplies data sizes, link rates and customer load."""
    try:
        document = tomllib.loads(path.read_text(encoding="utf-8-sig"))
    except (OSError, ValueError) as error:
        raise LabError(f"{path}: {error}") from None
    for assignment in overrides:
        apply_override(document, assignment)
    root = TomlTable(document, f"{path}: ")
    racks = _parse_racks(root, scale)
    scenario = Scenario(
        name=root.get_string("name", path.stem),
        seed=root.get_integer("seed", 0, 2**63 - 1, default=1),
        racks=racks,
        data=_parse_data(root.get_table("data"), scale),
        archive=_parse_archive(root.get_table("archive")),
        reads=_parse_reads(root.get_table("reads"), scale) if "reads" in root else None,
        writes=_parse_writes(root.get_table("writes"), scale) if "writes" in root else None,
        faults=tuple(_parse_fault(table, racks) for table in root.get_tables("faults")),
    )
    root.finish()
    return scenario


def _parse_racks(root: TomlTable, scale: float) -> tuple[Rack, ...]:
    racks: list[Rack] = []
    rate_unit = BYTES_PER_MEGABIT * scale
    for table in root.get_tables("racks"):
        for _ in range(table.get_integer("count", 1, 10_000)):
            name = f"r{len(racks)}"
            node_count = table.get_integer("nodes_per_rack", 1, 10_000)
            racks.append(
                Rack(
                    name=name,
                    node_names=tuple(f"{name}n{index}" for index in range(node_count)),
                    node_bytes_per_s=table.get_positive_number("node_mbit_s") * rate_unit,
                    uplink_bytes_per_s=table.get_positive_number("uplink_mbit_s") * rate_unit,
                    link_share=table.get_optional_positive_number("link_share", 1),
                    disk_used_fraction=table.get_optional_positive_number("disk_used_fraction", 1),
                    disks_per_node=table.get_integer(
                        "disks_per_node", 1, _MAX_DISKS_PER_NODE, default=1
                    ),
                    disk_model=_parse_disk_model(table),
                )
            )
    if not racks:
        root.reject_key("racks", "expected at least one [[racks]] table")
    return tuple(racks)


def _parse_disk_model(table: TomlTable) -> DiskModel | None:
    if "disk_access_ms" not in table and "disk_mbyte_s" not in table:
        return None
    return DiskModel(
        table.get_positive_number("disk_access_ms") / 1e3,
        table.get_positive_number("disk_mbyte_s") * 1e6,
    )


def _parse_size_classes(items: list[Any]) -> tuple[SizeClass, ...]:
    size_classes: list[SizeClass] = []
    for item in items:
        text, weight = item if isinstance(item, list) and len(item) == 2 else (None, None)
        if not (isinstance(text, str) and type(weight) in (int, float) and weight > 0):
            raise ValueError(f"expected [size, positive weight], got {item!r}")
        lower, _, upper = text.partition("..")
        size_class = SizeClass(parse_size(lower), parse_size(upper or lower), weight)
        if not MIN_SIZE_BYTES <= size_class.minimum <= size_class.maximum:
            raise ValueError(f"expected {MIN_SIZE_BYTES} B <= minimum <= maximum, got {text!r}")
        size_classes.append(size_class)
    if not size_classes:
        raise ValueError("expected at least one [size, weight] pair")
    return tuple(size_classes)


def _parse_data(table: TomlTable, scale: float) -> Data:
    is_packed = "object_sizes" in table
    if is_packed and "block_sizes" in table:
        table.reject_key("block_sizes", "expected either block_sizes or object_sizes")
    if "max_block_size" in table and not is_packed:
        table.reject_key("max_block_size", "applies to object_sizes only")
    data = Data(
        cold_bytes=round(table.get_parsed("cold_size", str, parse_size) * scale),
        hot_bytes=round(table.get_parsed("hot_size", str, parse_size, "0") * scale),
        object_sizes=table.get_parsed(
            "object_sizes" if is_packed else "block_sizes", list, _parse_size_classes
        ),
        is_packed=is_packed,
        max_block_size=table.get_parsed("max_block_size", str, parse_size)
        if "max_block_size" in table
        else None,
        is_link_aware=table.get_value("link_aware", (bool,), False),
        placement=table.get_choice("placement", PLACEMENTS, "three-rack"),
        copysets_per_node=table.get_integer("copysets_per_node", 1, default=4),
        node_skew=table.get_number("node_skew", 0),
        rack_skew=table.get_number("rack_skew", 0),
        rack_skew_order=table.get_choice("rack_skew_order", RACK_SKEW_ORDERS, "random"),
    )
    if data.cold_bytes == 0:
        table.reject_key("cold_size", "expected a size above 0")
    return data


def _parse_archive(table: TomlTable) -> Archive:
    return Archive(
        link_share=table.get_optional_positive_number("link_share", 1) or 0.3,
        disk_share=table.get_optional_positive_number("disk_share", 1) or 0.5,
        stripe_policy=table.get_choice("stripe_policy", STRIPE_POLICIES, "locality"),
        max_pieces_per_rack=table.get_integer("max_pieces_per_rack", 1, 4, default=4),
        window_s=table.get_parsed("window", str, parse_duration) if "window" in table else None,
    )


def _parse_reads(table: TomlTable, scale: float) -> Reads:
    return Reads(
        bytes_per_s=table.get_positive_number("mbit_s") * BYTES_PER_MEGABIT * scale,
        sizes=table.get_parsed("sizes", list, _parse_size_classes),
        zipf=table.get_number("zipf", 0),
        cold_fraction=table.get_number("cold_fraction", 0, maximum=1),
        bursts=tuple(
            Burst(
                burst.get_number("at_s"),
                burst.get_positive_number("duration_s"),
                burst.get_positive_number("factor"),
            )
            for burst in table.get_tables("bursts")
        ),
    )


def _parse_writes(table: TomlTable, scale: float) -> Writes:
    return Writes(
        bytes_per_s=table.get_number("mbit_s", 0) * BYTES_PER_MEGABIT * scale,
        deletes_per_s=table.get_number("deletes_per_s", 0) * scale,
        overwrites_per_s=table.get_number("overwrites_per_s", 0) * scale,
    )


def _parse_fault(table: TomlTable, racks: tuple[Rack, ...]) -> Fault:
    kind = table.get_choice("kind", tuple(FAULT_ROLES))
    target = table.get_string("target")
    role, _, selector = target.partition(":")
    selectors = {
        "node": {"any", "busiest"}.union(*(rack.node_names for rack in racks)),
        "rack": {"any"} | {rack.name for rack in racks},
        "disk": {"any", "busiest"},
        "meta": {"any", "leader"},
        "archiver": {"any", "leader"},
    }
    if selector not in selectors.get(role, ()):
        table.reject_key("target", f"unknown target {target!r}")
    if role not in FAULT_ROLES[kind]:
        table.reject_key("target", f"kind={kind} applies to {', '.join(FAULT_ROLES[kind])} only")
    if kind == "disk-slow" and not all(rack.disk_model for rack in racks):
        table.reject_key("kind", "disk-slow needs disk_access_ms and disk_mbyte_s in every rack")
    count = table.get_integer("count", 1, default=1)
    if count > 1 and selector not in ("any", "busiest"):
        table.reject_key("count", f"target={target} is one target, but count={count}")
    return Fault(
        at_s=table.get_number("at_s"),
        kind=kind,
        role=role,
        selector=selector,
        count=count,
        duration_s=table.get_optional_positive_number("duration_s"),
        factor=table.get_positive_number("factor")
        if kind in ("slow-link", "throttle", "disk-slow")
        else 1.0,
        one_way=kind == "partition" and table.get_value("one_way", (bool,), False),
    )
