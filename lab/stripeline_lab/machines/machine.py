"""One machine of a running cluster, and the files in which it leaves its observations."""

from dataclasses import dataclass
from pathlib import Path
from typing import Any

from ..admin import ClusterAdmin, list_node_disks
from ..compiled_client import CompiledClient
from ..errors import LabError
from ..scenario import Rack, Scenario
from ..workload import Share

MACHINE_FILE = "machine.json"
UPLOADS_FILE = "uploads.jsonl.gz"
HISTORY_FILE = "history.jsonl.gz"
FINAL_HISTORY_FILE = "final_history.jsonl.gz"
FINAL_READS_FILE = "final_reads.jsonl.gz"
FAULTS_FILE = "faults.jsonl.gz"
CPU_FILE = "cpu.jsonl.gz"
METRICS_FILE = "metrics.jsonl.gz"
TRAFFIC_FILE = "traffic.npz"
FILE_EVENTS_FILE = "file_events.jsonl.gz"
SEEN_FILES_FILE = "seen_files.jsonl.gz"
JOB_FILE = "job.jsonl.gz"
LOSSES_FILE = "losses.jsonl.gz"
STATUS_FILE = "status.jsonl.gz"
# Each `inspect` writes these into a new subdirectory.
SCAN_DIRECTORY_PREFIX = "scan"
INVENTORY_FILE = "inventory.jsonl.gz"
STRIPES_FILE = "stripes.jsonl.gz"


@dataclass(frozen=True)
class Machine:
    scenario: Scenario
    admin: ClusterAdmin
    host: str
    client_program: Path
    output_directory: Path

    def __post_init__(self) -> None:
        if not self.list_processes():
            raise LabError(f"cluster.json has no process with host={self.host}")
        self.output_directory.mkdir(parents=True, exist_ok=True)

    def list_processes(self, role: str | None = None) -> list[dict[str, Any]]:
        return [
            process
            for process in self.admin.description["processes"]
            if process["host"] == self.host and role in (None, process["role"])
        ]

    def list_disks(self) -> dict[str, Path]:
        return list_node_disks(self.list_processes())

    def find_rack(self) -> Rack | None:
        """Returns the rack that this machine is, or None if it has no nodes."""
        nodes = {process["name"] for process in self.list_processes("node")}
        racks = [rack for rack in self.scenario.racks if set(rack.node_names) == nodes]
        if nodes and not racks:
            raise LabError(f"the nodes of host={self.host} are not one rack of the scenario")
        return racks[0] if racks else None

    def runs_job(self) -> bool:
        """Whether this machine has the first archiver, and so issues the operator's commands."""
        return self._list_hosts("archiver")[0] == self.host

    def get_client_share(self) -> Share:
        """Returns this machine's index among those with a gateway, and their count."""
        hosts = self._list_hosts("gateway")
        return Share(hosts.index(self.host), len(hosts))

    def create_client(self) -> CompiledClient | None:
        """Returns a client of this machine's first gateway, or None if it has none."""
        if not (gateways := self.list_processes("gateway")):
            return None
        endpoint = f"http://{self.host}:{gateways[0]['port']}"
        return CompiledClient(self.client_program, self.admin.get_s3_access([endpoint]))

    def _list_hosts(self, role: str) -> list[str]:
        processes = self.admin.description["processes"]
        return list(dict.fromkeys(item["host"] for item in processes if item["role"] == role))
