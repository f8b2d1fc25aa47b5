"""Seeded rounds of faults that stay within the fault model of docs/guarantees.md."""

import contextlib
import os
import random
import shutil
import time
from collections.abc import Callable, Iterator
from pathlib import Path

from support.cluster import Cluster, wait_until
from support.storage import flip_byte, list_piece_files, run_fsck

MAX_DAMAGED_DISK_COUNT = 2
# On both sides of the 2 s node lease, the test's repair_delay and the 4 s leadership lease.
OUTAGE_RANGE_S = (0.1, 5.0)


class FaultInjector:
    def __init__(self, cluster: Cluster, snapshot_directory: Path, seed: int) -> None:
        self.cluster = cluster
        self.snapshot_directory = snapshot_directory
        self.generator = random.Random(seed)
        self.log: list[str] = []
        self.names = {
            role: [process["name"] for process in cluster.list_processes(role)]
            for role in ("node", "meta", "archiver", "gateway")
        }

    @contextlib.contextmanager
    def pause_processes(self, names: list[str]) -> Iterator[None]:
        self.cluster.pause(*names)
        try:
            yield
        finally:
            self.cluster.resume(*names)

    def run_round(self) -> None:
        """Damages two nodes and up to two voters amid other faults, then waits for repair."""
        nodes = self.generator.sample(self.names["node"], MAX_DAMAGED_DISK_COUNT + 1)
        drained_node = nodes.pop()
        voters = self.generator.sample(self.names["meta"], self.generator.randint(1, 2))
        for name in nodes + voters:
            self._save_snapshot(name)
        steps: list[Callable[[], object]] = [
            lambda: self._damage_nodes(nodes),
            lambda: self._replace_disks(voters),
            lambda: self.cluster.run("drain", drained_node, "--no-wait", check=False),
            self._interrupt_processes,
            self._interrupt_processes,
        ]
        self.generator.shuffle(steps)
        for step in steps:
            time.sleep(self.generator.random())
            step()
        self.cluster.start()
        wait_until(lambda: self._cancel_drain(drained_node), f"{drained_node} to be in service")
        wait_until(self._is_repaired, f"repair after {self.log}")

    def _save_snapshot(self, name: str) -> None:
        shutil.rmtree(self.snapshot_directory / name, ignore_errors=True)
        with self.pause_processes([name]):
            # SIGSTOP is asynchronous, so a file may still vanish during the first copy.
            wait_until(lambda: self._copy_disk(name), f"a snapshot of {name}")

    def _copy_disk(self, name: str) -> bool:
        try:
            shutil.copytree(
                self.cluster.directory / name,
                self.snapshot_directory / name,
                ignore=shutil.ignore_patterns("etcd"),
                dirs_exist_ok=True,
            )
        except shutil.Error:
            return False
        return True

    def _replace_disks(self, names: list[str]) -> None:
        """Kills `names` together, and restarts each with an empty disk or its snapshot."""
        self.cluster.stop(*names)
        for name in names:
            kind = self.generator.choice(["wipe", "rollback"])
            self.log.append(f"{kind} {name}")
            shutil.rmtree(self.cluster.directory / name)
            if kind == "rollback":
                (self.snapshot_directory / name).rename(self.cluster.directory / name)
            elif self.cluster.get_process(name)["role"] == "node":
                self.cluster.run("disk", "replace", name)
        self.cluster.start(*names)

    def _damage_nodes(self, names: list[str]) -> None:
        if self.generator.random() < 0.5:
            self._replace_disks(names)
            return
        self.log.append(f"corrupt {names}")
        generator = random.Random(self.generator.random())
        for path in [path for name in names for path in list_piece_files(self.cluster, name)]:
            with contextlib.suppress(FileNotFoundError):
                offset = generator.randrange(path.stat().st_size)
                kind = generator.choice(["flip", "flip", "truncate", "unlink"])
                if kind == "flip":
                    flip_byte(path, offset)
                elif kind == "truncate":
                    os.truncate(path, offset)
                else:
                    path.unlink()

    def _interrupt_processes(self) -> None:
        """Kills or pauses any number of processes of any two roles. Their disks stay intact."""
        names = [
            name
            for role in self.generator.sample(list(self.names), 2)
            for name in self.generator.sample(
                self.names[role], self.generator.randint(1, min(6, len(self.names[role])))
            )
        ]
        kind = self.generator.choice(["kill", "pause"])
        outage_s = self.generator.uniform(*OUTAGE_RANGE_S)
        self.log.append(f"{kind} {names} for {outage_s:.1f} s")
        if kind == "kill":
            self.cluster.stop(*names)
            time.sleep(outage_s)
            self.cluster.start()
        else:
            with self.pause_processes(names):
                time.sleep(outage_s)

    def _cancel_drain(self, name: str) -> bool:
        return self.cluster.run("drain", name, "--cancel", check=False).returncode == 0

    def _is_repaired(self) -> bool:
        is_repaired: bool = run_fsck(self.cluster)["ok"]
        return is_repaired
