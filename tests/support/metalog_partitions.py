"""Partitions the metadata replicas under load. Run as: unshare -Urnm python3 -m MODULE DIRECTORY"""

import itertools
import os
import re
import signal
import subprocess
import sys
from collections.abc import Iterable
from pathlib import Path
from typing import Any

from support.append_history import AppendHistory
from support.cluster import Cluster, create_topology, run_stripeline, wait_until
from support.metalog_cluster import VOTERS, MetalogCluster

ETCD_PEER_OFFSET = 2


def run_shell(script: str) -> None:
    subprocess.run(["sh", "-ec", script], check=True)


def get_subnet(name: str) -> str:
    return f"192.168.{name.removeprefix('meta')}"


class RoutedCluster(Cluster):
    """Gives each meta an address of its own."""

    def initialize(self, **topology: Any) -> None:
        text = re.sub(
            r'name = "(meta\d)"\nhost = ".*"',
            lambda match: f'name = "{match[1]}"\nhost = "{get_subnet(match[1])}.2"',
            create_topology(self.host, **topology),
        )
        (self.directory / "topology.toml").write_text(text)
        run_stripeline(
            "init", "--topology", self.directory / "topology.toml", "--dir", self.directory
        )


class RoutedMetalogCluster(MetalogCluster):
    """Each voter has a network namespace. This process is the router, and reaches all of them."""

    def __init__(self, directory: Path) -> None:
        super().__init__(RoutedCluster(directory))
        run_shell("mount -t tmpfs tmpfs /run; echo 1 > /proc/sys/net/ipv4/ip_forward")
        for name in VOTERS:
            subnet = get_subnet(name)
            run_shell(
                f"""ip netns add {name}
                ip link add {name} type veth peer name eth0 netns {name}
                ip address add {subnet}.1/24 dev {name}
                ip link set {name} up
                ip -n {name} address add {subnet}.2/24 dev eth0
                ip -n {name} link set eth0 up
                ip -n {name} link set lo up
                ip -n {name} route add default via {subnet}.1"""
            )

    def get_host(self, name: str) -> str:
        return f"{get_subnet(name)}.2"

    def get_command(self, name: str) -> list[str]:
        return ["nsenter", f"--net=/run/netns/{name}", *super().get_command(name)]

    def block(self, links: Iterable[tuple[str, str]]) -> None:
        """Drops the packets from the first to the second voter of each link, and no others."""
        self.drop_packets(f"iifname {source} oifname {target}" for source, target in links)

    def drop_packets(self, conditions: Iterable[str]) -> None:
        rules = "".join(f"{condition} drop; " for condition in conditions)
        run_shell(
            "nft 'flush ruleset; table ip partition { chain links "
            f"{{ type filter hook forward priority 0; {rules}}}; }}'"
        )

    def isolate(self, *names: str) -> list[str]:
        """Separates `names` from the other voters, and returns those."""
        others = [name for name in VOTERS if name not in names]
        self.block([*itertools.product(names, others), *itertools.product(others, names)])
        return others

    def heal(self) -> None:
        self.block([])
        self.wait_until_ready(*VOTERS)


def run_schedule(metas: RoutedMetalogCluster, history: AppendHistory) -> None:
    # The writer and one follower are the minority.
    writer = metas.find_writer()
    minority = (writer, next(name for name in VOTERS if name != writer))
    metas.put("majority", *metas.isolate(*minority))
    metas.assert_unavailable(*minority)
    metas.heal()
    history.wait_for_progress()

    # The writer can send but not receive.
    writer = metas.find_writer()
    others = [name for name in VOTERS if name != writer]
    metas.block((name, writer) for name in others)
    metas.put("one-way", *others)
    metas.heal()

    # The majority starts a new generation while the old writer is still running.
    writer = metas.find_writer()
    others = metas.isolate(writer)
    metas.kill(others[0])
    metas.wipe(others[0])
    metas.start(others[0])
    metas.put("new-generation", *others)
    metas.heal()
    assert metas.has_key(writer, "new-generation")

    # No voter reaches another.
    metas.block(itertools.permutations(VOTERS, 2))
    metas.assert_unavailable(*VOTERS)
    metas.heal()
    history.wait_for_progress()


def replace_three_member_generation(metas: RoutedMetalogCluster) -> None:
    """Two of three members keep their etcd quorum while the other voters start a generation."""
    members = metas.isolate(*VOTERS[:2])
    os.kill(wait_until(lambda: metas.get_etcd_pid(members[0]), "etcd is running"), signal.SIGKILL)
    wait_until(
        lambda: all(metas.get_metric(name, "members") == 3 for name in members), "three members"
    )
    metas.put("three-members", *members)
    writer = metas.find_writer(*members)
    follower = next(name for name in members if name != writer)
    metas.put("replaced", *metas.isolate(writer, follower))
    assert metas.request(writer, "/get-in-transaction/replaced") != (200, "")
    metas.heal()
    assert metas.has_key(writer, "replaced") and metas.has_key(follower, "replaced")


def read_while_a_generation_starts(metas: RoutedMetalogCluster) -> None:
    """etcd's members cannot reach each other, so each new generation stays without a writer."""

    def count_generations(name: str) -> int:
        return metas.cluster.read_log(name).count("joining generation")

    metas.put("last")
    assert all(metas.has_key(name, "last") for name in VOTERS)
    counts = {name: count_generations(name) for name in VOTERS}
    metas.drop_packets(f"tcp dport {metas.get_port(name, ETCD_PEER_OFFSET)}" for name in VOTERS)
    wait_until(lambda: all(count_generations(name) > counts[name] for name in VOTERS), "a restart")
    assert all(metas.has_key(name, "last") for name in VOTERS)
    metas.heal()


def main() -> None:
    with RoutedMetalogCluster(Path(sys.argv[1])) as metas:
        metas.start(*VOTERS)
        with AppendHistory(metas) as history:
            history.wait_for_progress()
            run_schedule(metas, history)
        # Without concurrent writes, which would make the replaced writer resign.
        replace_three_member_generation(metas)
        read_while_a_generation_starts(metas)
        assert metas.cluster.list_crashes() == []


if __name__ == "__main__":
    main()
