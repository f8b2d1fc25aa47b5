"""The hosts and links of a lab cluster, and the topology file that describes them."""

import itertools
from collections import Counter
from collections.abc import Collection, Mapping, Sequence
from pathlib import Path
from typing import Any, NamedTuple

from .errors import LabError
from .scenario import Rack, Scenario
from .skew import compute_placement_weights
from .toml_table import apply_override, format_toml
from .units import BYTES_PER_MEGABIT, MIB

NODE_PORT = 7000
ROLE_PORTS = {"node": NODE_PORT, "meta": 8100, "archiver": 8200, "gateway": 9000}
CORE_SUBNET = "10.0.0"
_CORE_HOST_COUNTS = {"meta": 5, "archiver": 2, "gateway": 4}
_PORTS_PER_PROCESS = 4
_MAX_RACK_COUNT = 256
_MAX_NODES_PER_RACK = 253
_DEFAULT_MAX_BLOCK_SIZE = 64 * MIB


class Host(NamedTuple):
    """One machine, which runs one role."""

    name: str
    role: str
    address: str
    rack: Rack | None  # None for a host on the core.
    port_offset: int = 0  # From the role's port, where processes of one role share a machine.
    meta_group: int = 0

    def list_disks(self) -> list[str]:
        return [
            format_disk_name(self.name, index)
            for index in range(self.rack.disks_per_node if self.rack else 1)
        ]


class Link(NamedTuple):
    """One direction of a node link or a rack uplink."""

    owner: str  # A node or rack name.
    is_uplink: bool
    direction: str  # "out" of the owner or "in" to it.
    bytes_per_s: float  # As declared in the topology file.
    link_share: float | None  # The rack's override of the cluster's share.

    @property
    def name(self) -> str:
        return f"{self.owner}.{'uplink' if self.is_uplink else 'link'}.{self.direction}"


def format_disk_name(host_name: str, index: int) -> str:
    return f"{host_name}/disk{index}"


def get_disk_host(disk: str) -> str:
    return disk.partition("/")[0]


def get_rack_subnet(rack_index: int) -> str:
    return f"10.1.{rack_index}"


def list_hosts(scenario: Scenario) -> list[Host]:
    largest_rack = max(len(rack.node_names) for rack in scenario.racks)
    if len(scenario.racks) > _MAX_RACK_COUNT or largest_rack > _MAX_NODES_PER_RACK:
        raise LabError(
            f"the lab supports {_MAX_RACK_COUNT} racks of {_MAX_NODES_PER_RACK} nodes: "
            f"rack_count={len(scenario.racks)} nodes_per_rack={largest_rack}"
        )
    hosts: list[Host] = []
    for role, count in _CORE_HOST_COUNTS.items():
        for index in range(count):
            hosts.append(Host(f"{role}{index}", role, f"{CORE_SUBNET}.{len(hosts) + 1}", None))
    for rack_index, rack in enumerate(scenario.racks):
        hosts += [
            Host(name, "node", f"{get_rack_subnet(rack_index)}.{index + 1}", rack)
            for index, name in enumerate(rack.node_names)
        ]
    return hosts


def assign_machines(
    scenario: Scenario, addresses: Mapping[str, Sequence[str]], meta_group_count: int
) -> list[Host]:
    """`addresses` has each role's machines. Nodes need one machine each, or one for each rack."""
    nodes = [(name, rack) for rack in scenario.racks for name in rack.node_names]
    node_addresses = addresses["node"]
    if len(node_addresses) == len(scenario.racks):
        node_addresses = [node_addresses[scenario.racks.index(rack)] for _, rack in nodes]
    if len(node_addresses) != len(nodes):
        raise LabError(
            f"expected a host for each of {len(scenario.racks)} racks or {len(nodes)} nodes: "
            f"host_count={len(node_addresses)}"
        )
    hosts = [
        Host(name, "node", address, rack) for (name, rack), address in zip(nodes, node_addresses)
    ]
    hosts += [
        Host(f"{role}{index}", role, address, None, meta_group=group)
        for role in _CORE_HOST_COUNTS
        for index, (group, address) in enumerate(
            itertools.product(range(meta_group_count if role == "meta" else 1), addresses[role])
        )
    ]
    used_port_counts: Counter[tuple[str, str]] = Counter()
    for index, host in enumerate(hosts):
        hosts[index] = host._replace(port_offset=used_port_counts[host.role, host.address])
        used_port_counts[host.role, host.address] += _PORTS_PER_PROCESS
    return hosts


def list_links(racks: Sequence[Rack]) -> list[Link]:
    links = []
    for rack in racks:
        for direction in ("out", "in"):
            links.append(Link(rack.name, True, direction, rack.uplink_bytes_per_s, rack.link_share))
            links += [
                Link(name, False, direction, rack.node_bytes_per_s, rack.link_share)
                for name in rack.node_names
            ]
    return links


def format_topology(
    scenario: Scenario,
    hosts: Sequence[Host],
    disk_directories: Mapping[str, Path],
    overrides: Sequence[str],
    omitted_keys: Collection[str] = (),
) -> str:
    """Returns the input of `stripeline init`, with `overrides` such as "archive.pacing=false"."""
    largest_object = max(size_class.maximum for size_class in scenario.data.object_sizes)
    max_block_size = (
        scenario.data.max_block_size
        if scenario.data.is_packed
        else max(largest_object, _DEFAULT_MAX_BLOCK_SIZE)
    )
    document: dict[str, Any] = {
        "cluster": {
            "placement": scenario.data.placement,
            "link_aware": scenario.data.is_link_aware,
            "copysets_per_node": scenario.data.copysets_per_node,
            "placement_seed": scenario.seed,
            "max_block_size": max_block_size and str(max_block_size),
            "pack_objects": scenario.data.is_packed,
            "test_stand_in": any(host.port_offset for host in hosts) or None,
        },
        "archive": {
            "link_share": scenario.archive.link_share,
            "disk_share": scenario.archive.disk_share,
            "stripe_policy": scenario.archive.stripe_policy,
            "max_pieces_per_rack": scenario.archive.max_pieces_per_rack,
        },
        # The lab's networks are private, and its clients speak plain HTTP.
        "gateway": {"plain_http": True},
        "racks": [
            {
                "name": rack.name,
                "uplink": _format_rate(rack.uplink_bytes_per_s),
                "link_share": rack.link_share,
            }
            for rack in scenario.racks
        ],
    }
    if any(fault.kind == "rollback" for fault in scenario.faults):
        # An old disk brings back deleted files, which must be gone by the final check.
        document["meta"] = {"quarantine": "1s"}
    weights = compute_placement_weights(scenario)
    for host in hosts:
        directories = [str(disk_directories[disk]) for disk in host.list_disks()]
        entry: dict[str, Any] = {
            "name": host.name,
            "host": host.address,
            "port": ROLE_PORTS[host.role] + host.port_offset,
            "group": host.meta_group or None,
        }
        if len(directories) > 1:
            entry["disks"] = directories
        else:
            entry["data_directory"] = directories[0]
        if host.rack and (model := host.rack.disk_model):
            entry["disk_access_ms"] = round(model.access_s * 1e3, 6)
            entry["disk_mbyte_s"] = round(model.bytes_per_s / 1e6, 6)
        if host.rack:
            entry |= {
                "rack": host.rack.name,
                "link": _format_rate(host.rack.node_bytes_per_s),
                "placement_weight": weights[host.name],
            }
        document.setdefault(f"{host.role}s", []).append(entry)
    for assignment in overrides:
        apply_override(document, assignment)
    for section in document.values():
        for table in section if isinstance(section, list) else [section]:
            for key in omitted_keys:
                table.pop(key, None)
    return format_toml(document)


def _format_rate(bytes_per_s: float) -> str:
    return f"{bytes_per_s / BYTES_PER_MEGABIT:f}Mbit/s"
