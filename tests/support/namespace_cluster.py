"""A cluster whose machines are network namespaces around a router that can drop packets."""

import contextlib
import re
from collections.abc import Iterable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any

from stripeline_lab.linux import NetworkNamespace, run_command
from support.cluster import Cluster
from support.monitoring import wait_until_healthy
from support.topology_file import edit_topology


@contextlib.contextmanager
def enter_router_namespace() -> Iterator[None]:
    """Moves the calling thread, and the threads and processes it starts, to a new namespace."""
    with NetworkNamespace().enter():
        run_command(["ip", "link", "set", "lo", "up"])
        Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
        yield


class NamespaceCluster(Cluster):
    """Create and use it within enter_router_namespace."""

    def __init__(
        self, directory: Path, machines: Mapping[str, str] | None = None, **topology: Any
    ) -> None:
        """`machines` maps a process to one whose machine it shares. The others have their own."""
        self._machines = machines or {}
        self._subnets: dict[str, str] = {}
        super().__init__(directory, **topology)
        self._namespaces = {
            f"{subnet}.2": self._create_machine(machine, subnet)
            for machine, subnet in self._subnets.items()
        }

    def initialize(self, **topology: Any) -> None:
        def assign_host(match: re.Match[str]) -> str:
            machine = self._machines.get(match[1], match[1])
            subnet = self._subnets.setdefault(machine, f"10.88.{len(self._subnets)}")
            return f'name = "{match[1]}"\nhost = "{subnet}.2"'

        settings = f"[gateway]\nplain_http = true\n{topology.pop('settings', '')}"
        super().initialize(settings=settings, **topology)
        edit_topology(self, lambda text: re.sub(r'name = "(\w+)"\nhost = ".*"', assign_host, text))

    def start(self, *names: str, wait: bool = True) -> None:
        selected = [self.get_process(name) for name in names] or self.list_processes()
        for roles in (("meta", "node"), ("gateway", "archiver")):
            role_names = [entry["name"] for entry in selected if entry["role"] in roles]
            for name in role_names:
                with self.enter_machine(name):
                    super().start(name, wait=False)
            if wait:
                wait_until_healthy(self, *role_names)
        if wait:
            super().start(*names)  # Only records the process IDs.

    def enter_machine(self, name: str) -> contextlib.AbstractContextManager[None]:
        """Moves the calling thread to the machine of the process `name`."""
        return self._namespaces[self.get_process(name)["host"]].enter()

    def drop_packets(
        self, sources: Iterable[str], targets: Iterable[str], condition: str = ""
    ) -> None:
        """Adds a rule for the machines of these processes; `condition` is an nftables match."""
        source_hosts, target_hosts = (
            ", ".join(self.get_process(name)["host"] for name in names)
            for names in (sources, targets)
        )
        commands = [
            "add table ip faults",
            "add chain ip faults links { type filter hook forward priority 0; }",
            f"add rule ip faults links ip saddr {{ {source_hosts} }} "
            f"ip daddr {{ {target_hosts} }} {condition} drop",
        ]
        run_command(["nft", "; ".join(commands)])

    def partition_network(
        self, names: Sequence[str], peers: Sequence[str], condition: str = ""
    ) -> None:
        """As drop_packets, in both directions."""
        self.drop_packets(names, peers, condition)
        self.drop_packets(peers, names, condition)

    def heal_network(self) -> None:
        run_command(["nft", "delete table ip faults"])

    @staticmethod
    def _create_machine(name: str, subnet: str) -> NetworkNamespace:
        namespace = NetworkNamespace()
        router_commands = [
            f"link add name {name} type veth peer name eth0 netns {namespace.path}",
            f"address add {subnet}.1/24 dev {name}",
            f"link set dev {name} up",
        ]
        machine_commands = [
            "link set lo up",
            "link set eth0 gso_max_segs 1 up",  # A capture then sees frames as on a wire.
            f"address add {subnet}.2/24 dev eth0",
            f"route add default via {subnet}.1",
        ]
        run_command(["ip", "-batch", "-"], router_commands)
        with namespace.enter():
            run_command(["ip", "-batch", "-"], machine_commands)
        return namespace
