"""The shaped network: a namespace per host, a bridge per rack and a core that routes.

    node: eth0 --- r3n1 [bridge br-r3] r3 --- core-r3 [core] br-core --- meta0 --- meta: eth0

Everything but the hosts' eth0 is in the lab's own namespace, where the clients also run. A bridge
port has the name of the host or rack behind it. Neighbours and bridge entries are static, so no
packet is flooded and nothing depends on the size of the ARP cache.
"""

import socket
from collections.abc import Callable, Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .linux import NetworkNamespace, run_command
from .topology import CORE_SUBNET, NODE_PORT, Host, Link, get_rack_subnet, list_links
from .scenario import Rack
from .units import KIB
from .workers import get_process_count

QUEUE_DISCIPLINES = ("fifo", "priority")
_ROUTER_HOST_NUMBER = 254
_BURST_S = 0.004
_MIN_BURST_BYTES = 16 * KIB
_QUEUE_S = 0.1
_MIN_QUEUE_BYTES = 256 * KIB


def _get_mac_address(address: str) -> str:
    return "02:00:" + socket.inet_aton(address).hex(":")


def _get_subnet(address: str) -> str:
    return address.rpartition(".")[0]


def _get_router_address(subnet: str) -> str:
    return f"{subnet}.{_ROUTER_HOST_NUMBER}"


def _format_neighbour(address: str, device: str) -> str:
    return f"neigh add {address} lladdr {_get_mac_address(address)} dev {device} nud permanent"


def _set_kernel_parameter(name: str, value: int) -> None:
    """Sets a parameter of the current namespace. An absent one belongs to an absent feature."""
    path = Path("/proc/sys/net", name)
    if path.exists():
        path.write_text(str(value))


def get_tap_point(link: Link) -> tuple[int, bool]:
    """Returns (interface index, is_transmitted) of the packets that have left `link`'s shaper."""
    if link.is_uplink:
        return socket.if_nametoindex(_get_shaped_device(link)), True
    return socket.if_nametoindex(link.owner), link.direction == "in"


def _get_shaped_device(link: Link) -> str:
    if link.is_uplink:
        return link.owner if link.direction == "out" else f"core-{link.owner}"
    return "eth0" if link.direction == "out" else link.owner


class Network:
    """Builds the network, unshaped. It disappears with the lab's namespaces."""

    def __init__(self, racks: Sequence[Rack], hosts: Sequence[Host], discipline: str) -> None:
        self.links = list_links(racks)
        self.namespaces = {host.name: NetworkNamespace() for host in hosts}
        self._hosts = hosts
        self._discipline = discipline
        _set_kernel_parameter("ipv6/conf/default/disable_ipv6", 1)
        _set_kernel_parameter("bridge/bridge-nf-call-iptables", 0)
        _set_kernel_parameter("ipv4/ip_forward", 1)
        self._create_switches(racks)
        self._connect_hosts()
        with ThreadPoolExecutor(get_process_count()) as executor:
            list(executor.map(self._configure_host, hosts))

    def add_shapers(self) -> None:
        self._configure_links(self.links, self._format_shaper_creation)

    def remove_shapers(self) -> None:
        self._configure_links(
            self.links, lambda link: [f"qdisc del dev {_get_shaped_device(link)} root"]
        )

    def set_rate_factor(self, owner: str, factor: float) -> None:
        """Sets both directions of a node's link or a rack's uplink to `factor` x its rate."""
        self._configure_links(
            [link for link in self.links if link.owner == owner],
            lambda link: [_format_shaper("change", link, factor)],
        )

    def add_partition(self, label: str, owner: str, one_way: bool) -> None:
        """Makes a switch drop what a host or rack sends and, unless `one_way`, what it is sent."""
        from_port = f'prerouting iifname "{owner}"'
        to_port = f'postrouting oifname "{owner}"'
        outgoing, incoming = (
            (from_port, to_port) if owner in self.namespaces else (to_port, from_port)
        )
        lines = [f"add table bridge {label}"]
        lines += [
            f"add chain bridge {label} {hook} {{ type filter hook {hook} priority 0; }}"
            for hook in ("prerouting", "postrouting")
        ]
        lines += [
            f"add rule bridge {label} {match} drop"
            for match in ([outgoing] if one_way else [outgoing, incoming])
        ]
        run_command(["nft", "-f", "-"], lines)

    def remove_partition(self, label: str) -> None:
        run_command(["nft", "delete", "table", "bridge", label])

    def _create_switches(self, racks: Sequence[Rack]) -> None:
        commands = ["link set lo up", "link add br-core type bridge mcast_snooping 0"]
        router_devices = {"br-core": CORE_SUBNET}
        bridge_entries = []
        for index, rack in enumerate(racks):
            commands += [
                f"link add br-{rack.name} up type bridge mcast_snooping 0",
                f"link add {rack.name} master br-{rack.name} up "
                f"type veth peer name core-{rack.name}",
            ]
            router_devices[f"core-{rack.name}"] = get_rack_subnet(index)
            mac_address = _get_mac_address(_get_router_address(get_rack_subnet(index)))
            bridge_entries.append(f"fdb replace {mac_address} dev {rack.name} master static")
        for device, subnet in router_devices.items():
            address = _get_router_address(subnet)
            commands += [
                f"link set {device} address {_get_mac_address(address)} up",
                f"address add {address}/24 dev {device}",
            ]
        run_command(["ip", "-batch", "-"], commands)
        run_command(["bridge", "-batch", "-"], bridge_entries)

    def _connect_hosts(self) -> None:
        commands, bridge_entries = [], []
        for host in self._hosts:
            mac_address = _get_mac_address(host.address)
            commands += [
                f"link add {host.name} master br-{host.rack.name if host.rack else 'core'} up "
                f"type veth peer name eth0 address {mac_address} "
                f"netns {self.namespaces[host.name].path}",
                _format_neighbour(
                    host.address, f"core-{host.rack.name}" if host.rack else "br-core"
                ),
            ]
            bridge_entries.append(f"fdb replace {mac_address} dev {host.name} master static")
        run_command(["ip", "-batch", "-"], commands)
        run_command(["bridge", "-batch", "-"], bridge_entries)

    def _configure_host(self, host: Host) -> None:
        router = _get_router_address(_get_subnet(host.address))
        peers = [peer.address for peer in self._hosts if peer.rack is host.rack and peer != host]
        with self.namespaces[host.name].enter():
            _set_kernel_parameter("ipv6/conf/eth0/disable_ipv6", 1)
            # Metrics cached while the links were unshaped would describe another network.
            _set_kernel_parameter("ipv4/tcp_no_metrics_save", 1)
            run_command(
                ["ip", "-batch", "-"],
                [
                    "link set lo up",
                    "link set eth0 up",
                    f"address add {host.address}/24 dev eth0",
                    f"route add default via {router}",
                    *(_format_neighbour(address, "eth0") for address in [router, *peers]),
                ],
            )

    def _configure_links(
        self, links: Iterable[Link], format_commands: Callable[[Link], list[str]]
    ) -> None:
        """Runs each link's tc commands in the namespace that holds its shaper."""

        def configure_node(link: Link) -> None:
            with self.namespaces[link.owner].enter():
                run_command(["tc", "-batch", "-"], format_commands(link))

        switch_commands = []
        node_links = []
        for link in links:
            if _get_shaped_device(link) == "eth0":
                node_links.append(link)
            else:
                switch_commands += format_commands(link)
        run_command(["tc", "-batch", "-"], switch_commands)
        with ThreadPoolExecutor(get_process_count()) as executor:
            list(executor.map(configure_node, node_links))

    def _format_shaper_creation(self, link: Link) -> list[str]:
        commands = [_format_shaper("add", link, 1.0)]
        if self._discipline == "priority":
            commands += _format_priority_queues(link)
        return commands


def _get_queue_bytes(link: Link) -> int:
    return max(round(link.bytes_per_s * _QUEUE_S), _MIN_QUEUE_BYTES)


def _format_shaper(verb: str, link: Link, factor: float) -> str:
    bytes_per_s = link.bytes_per_s * factor
    burst_bytes = max(round(bytes_per_s * _BURST_S), _MIN_BURST_BYTES)
    return (
        f"qdisc {verb} dev {_get_shaped_device(link)} root handle 1: tbf "
        f"rate {round(bytes_per_s * 8)}bit burst {burst_bytes} limit {_get_queue_bytes(link)}"
    )


def _format_priority_queues(link: Link) -> list[str]:
    """Puts two unlimited htb classes under the shaper; archival and repair are served last."""
    device = f"dev {_get_shaped_device(link)}"
    commands = [f"qdisc add {device} parent 1:1 handle 2: htb default 1"]
    for minor in (1, 2):
        commands += [
            f"class add {device} parent 2: classid 2:{minor} htb rate 100gbit burst 64m "
            f"cburst 64m quantum 65536 prio {minor}",
            f"qdisc add {device} parent 2:{minor} bfifo limit {_get_queue_bytes(link)}",
        ]
    commands += [
        f"filter add {device} parent 2: protocol ip prio 1 u32 "
        f"match ip {field} {NODE_PORT + offset} 0xffff flowid 2:2"
        for field in ("sport", "dport")
        for offset in (1, 2)
    ]
    return commands
