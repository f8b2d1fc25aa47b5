"""The operator's side of a cluster: cluster.json and the `stripeline` command line."""

import json
import re
import time
from collections.abc import Iterable
from pathlib import Path
from typing import Any, NamedTuple

from .errors import LabError
from .linux import run_command
from .s3 import S3Access
from .topology import format_disk_name

_COMMAND_TIMEOUT_S = 60
_REPLACE_TIMEOUT_S = 120
_LIST_TIMEOUT_S = 180


class StripePiece(NamedTuple):
    node: str
    file_name: str
    length: int  # The committed length. The file may be longer.

    @property
    def key(self) -> tuple[str, str]:
        return self.node, self.file_name


class Stripe(NamedTuple):
    """A committed stripe, as the product lists it. The checker verifies it against the disks."""

    stripe_id: str
    pieces: tuple[StripePiece, ...]  # In index order: ten data pieces, then four parities.
    is_compacting: bool = False
    hot_replicas: tuple[StripePiece, ...] = ()  # Further copies of data pieces, kept for reads.


def parse_stripe(**fields: Any) -> Stripe:
    """The inverse of a conversion to JSON."""
    for name in ("pieces", "hot_replicas"):
        fields[name] = tuple(StripePiece(*items) for items in fields[name])
    return Stripe(**fields)


def _parse_copy(copy: dict[str, Any], length: int) -> StripePiece:
    return StripePiece(copy.get("node", ""), copy.get("file", "").rpartition("/")[2], length)


class ClusterAdmin:
    """Runs client commands against the cluster that a cluster.json describes."""

    def __init__(self, binary: Path, cluster_file: Path) -> None:
        self._binary = binary
        self.description = read_cluster_file(cluster_file)

    def get_s3_access(self, endpoints: list[str]) -> S3Access:
        """Returns access through `endpoints` or, if there are none, cluster.json's endpoint."""
        urls = tuple(endpoints or [self.description["endpoint"]])
        if not all(url.startswith("http://") for url in urls):
            raise LabError(f"expected http:// endpoints ([gateway] plain_http = true): {urls}")
        return S3Access(urls, self.description["access_key"], self.description["secret_key"])

    def build_command(self, *arguments: str) -> list[str]:
        return [str(self._binary), *arguments, "--config", self.description["config"]]

    def build_cluster_command(self, action: str, host: str, names: Iterable[str]) -> list[str]:
        """`action` is "up" or "down"."""
        options = ["--dir", str(Path(self.description["config"]).parent), "--host", host]
        return [str(self._binary), "cluster", action, *options, "--only", *names]

    def read_process_ids(self) -> dict[str, int]:
        """Returns those of the processes that ran on this machine after the last `cluster up`."""
        path = Path(self.description["config"]).with_name("cluster.json")
        processes = read_cluster_file(path)["processes"]
        return {process["name"]: process["pid"] for process in processes if process["pid"]}

    def run_json_command(self, *arguments: str, timeout_s: float = _COMMAND_TIMEOUT_S) -> Any:
        return json.loads(
            run_command(["timeout", str(timeout_s), *self.build_command(*arguments, "--json")])
        )

    def list_stripes(self) -> list[Stripe]:
        return [
            Stripe(
                stripe["id"],
                tuple(
                    _parse_copy(piece, piece["length"])
                    for piece in sorted(stripe["pieces"], key=lambda piece: int(piece["index"]))
                ),
                stripe["compacting"],
                tuple(
                    _parse_copy(spare, piece["length"])
                    for piece in stripe["pieces"]
                    for spare in piece["spares"]
                    if spare.get("hot")
                ),
            )
            for stripe in self.run_json_command("stripe", "list", timeout_s=_LIST_TIMEOUT_S)[
                "stripes"
            ]
        ]

    def replace_disk(self, node: str, directory: Path) -> None:
        """Declares that a stopped node's disk is new, waiting through a metadata outage."""
        if not re.search(r"^ +disk\b", run_command([str(self._binary), "--help"]), re.MULTILINE):
            return  # A version without the command formats an empty disk by itself.
        deadline = time.monotonic() + _REPLACE_TIMEOUT_S
        while True:
            try:
                self.run_json_command("disk", "replace", node, str(directory))
                return
            except LabError:
                if time.monotonic() > deadline:
                    raise
            time.sleep(0.2)

    def get_unready_cause(self, node_names: Iterable[str]) -> str | None:
        """Returns None if these nodes are up and an archiver leads."""
        try:
            status = self.run_json_command("status")
        except LabError as error:
            return str(error)
        states = {node["name"]: node["state"] for node in status["nodes"]}
        for name in node_names:
            if states.get(name) != "up":
                return f"node {name} is {states.get(name, 'not listed')}"
        has_leader = any(archiver["leader"] for archiver in status["archivers"])
        return None if has_leader else "no archiver leads"

    def find_leader(self, role: str, timeout_s: float = 30) -> str:
        """Returns the name of the leading "meta" or "archiver", waiting through an election."""
        deadline = time.monotonic() + timeout_s
        cause = "no leader is listed"
        while time.monotonic() < deadline:
            try:
                for process in self.run_json_command("status")[f"{role}s"]:
                    if process["leader"]:
                        return str(process["name"])
            except LabError as error:
                cause = str(error)
            time.sleep(0.2)
        raise LabError(f"no {role} leader after {timeout_s=}: {cause}")


def list_node_disks(processes: Iterable[dict[str, Any]]) -> dict[str, Path]:
    """Returns the directory of each disk of the nodes among cluster.json's `processes`."""
    return {
        format_disk_name(process["name"], index): Path(directory)
        for process in processes
        if process["role"] == "node"
        for index, directory in enumerate(process.get("disks") or [process["data_directory"]])
    }


def read_cluster_file(path: Path) -> dict[str, Any]:
    try:
        description: dict[str, Any] = json.loads(path.read_text())
    except (OSError, ValueError) as error:
        raise LabError(f"{path}: {error}") from None
    return description
