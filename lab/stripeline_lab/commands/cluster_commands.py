"""The workload and the checker, for a cluster that already runs on any number of machines."""

import argparse
import asyncio
import contextlib
import json
import signal
from pathlib import Path

from ..admin import ClusterAdmin, list_node_disks, read_cluster_file
from ..bound import compute_locality_bound, compute_rack_caps, find_placed_blocks
from ..bulk_transfer import load_dataset
from ..dataset import create_dataset
from ..errors import LabError
from ..history import Operation
from ..inventory import InventoryScanner, StoredFile, parse_stored_file
from ..records import read_records, write_records
from ..report import write_report
from ..verification import (
    check_clients,
    create_final_state_checker,
    read_final_values,
    summarize_checks,
    summarize_latency,
)
from ..workload import ARCHIVAL_PHASE, Phase, Workload
from .arguments import (
    Subparsers,
    add_binary_argument,
    add_command,
    add_scenario_arguments,
    get_scenario,
    parse_positive_number,
)


def define_commands(subparsers: Subparsers) -> None:
    load = add_command(subparsers, "load", load_objects)
    clients = add_command(subparsers, "clients", run_clients)
    inventory = add_command(subparsers, "inventory", write_inventory)
    bound = add_command(subparsers, "bound", print_bound)
    check = add_command(subparsers, "check", check_cluster)
    for parser in (load, clients, inventory, bound, check):
        parser.add_argument("--cluster", type=Path, required=True, help="cluster.json")
    for parser in (load, clients, bound, check):
        add_scenario_arguments(parser)
    for parser in (load, clients, check):
        add_binary_argument(parser)
        parser.add_argument(
            "--endpoint",
            action="append",
            default=[],
            help="a gateway, http://HOST:PORT; repeatable (default: cluster.json)",
        )
    for parser in (clients, check):
        parser.add_argument(
            "--history",
            type=Path,
            required=True,
            help="the record of all client requests since `load`",
        )
    clients.add_argument(
        "--duration",
        type=parse_positive_number,
        metavar="SECONDS",
        help="default: until SIGINT or SIGTERM",
    )
    clients.add_argument(
        "--phase",
        default=ARCHIVAL_PHASE,
        help="label for latency figures; only `during` deletes and overwrites",
    )
    inventory.add_argument("--output", type=Path, required=True)
    bound.add_argument(
        "--inventory",
        type=Path,
        nargs="+",
        required=True,
        help="the files that `inventory` wrote on each machine after `load`",
    )
    check.add_argument(
        "--inventory",
        type=Path,
        nargs="+",
        default=[],
        help="the files that `inventory` wrote on each machine of the quiet "
        "cluster; without them only the clients' view is checked",
    )
    check.add_argument("--report", type=Path, required=True, help="JSON file to write")


def _read_history(path: Path) -> list[Operation]:
    return read_records(path, Operation) if path.exists() else []


def _read_inventories(arguments: argparse.Namespace) -> list[StoredFile]:
    return [file for path in arguments.inventory for file in read_records(path, parse_stored_file)]


def _read_node_racks(cluster_file: Path) -> dict[str, str]:
    return {
        process["name"]: process["rack"]
        for process in read_cluster_file(cluster_file)["processes"]
        if process["role"] == "node"
    }


def load_objects(arguments: argparse.Namespace) -> int:
    """Loads a scenario's data into the buckets `cold` and `hot` of a running cluster."""
    access = ClusterAdmin(arguments.binary, arguments.cluster).get_s3_access(arguments.endpoint)
    load_dataset(access, create_dataset(get_scenario(arguments)))
    return 0


def run_clients(arguments: argparse.Namespace) -> int:
    """Runs a scenario's reads and writes against a running cluster and extends the history."""
    scenario = get_scenario(arguments)
    access = ClusterAdmin(arguments.binary, arguments.cluster).get_s3_access(arguments.endpoint)
    earlier_history = _read_history(arguments.history)
    workload = Workload(scenario, create_dataset(scenario), access, earlier_history)

    async def run_until_stopped() -> list[Operation]:
        stop_requested = asyncio.Event()
        for signal_number in (signal.SIGINT, signal.SIGTERM):
            asyncio.get_running_loop().add_signal_handler(signal_number, stop_requested.set)
        await workload.run_phase(Phase(arguments.phase))
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(stop_requested.wait(), arguments.duration)
        return await workload.finish()

    history = asyncio.run(run_until_stopped())
    write_records(arguments.history, earlier_history + history)
    print(json.dumps(_summarize_phases(history)))
    return 0


def _summarize_phases(history: list[Operation]) -> dict[str, object]:
    groups: dict[str, list[Operation]] = {}
    for operation in history:
        groups.setdefault(f"{operation.phase} {operation.kind}", []).append(operation)
    return {name: summarize_latency(operations) for name, operations in groups.items()}


def write_inventory(arguments: argparse.Namespace) -> int:
    """Reads every piece of the nodes whose disks are on this machine."""
    scanner = InventoryScanner(list_node_disks(read_cluster_file(arguments.cluster)["processes"]))
    write_records(arguments.output, scanner.scan_disks())
    return 0


def print_bound(arguments: argparse.Namespace) -> int:
    """Prints bound_s for `locality` stripes, from the scenario's racks and the placement."""
    scenario = get_scenario(arguments)
    racks = _read_node_racks(arguments.cluster)
    caps = compute_rack_caps(scenario)
    if unknown_racks := set(racks.values()) - caps.keys():
        raise LabError(f"racks {sorted(unknown_racks)} are not in {arguments.scenario}")
    blocks = find_placed_blocks(_read_inventories(arguments), create_dataset(scenario).cold, racks)
    print(json.dumps({"bound_s": compute_locality_bound(blocks.values(), caps)}))
    return 0


def check_cluster(arguments: argparse.Namespace) -> int:
    """Reads every object back, then checks the history and the inventories."""
    scenario = get_scenario(arguments)
    dataset = create_dataset(scenario)
    admin = ClusterAdmin(arguments.binary, arguments.cluster)
    history = _read_history(arguments.history)
    stripes = admin.list_stripes()
    history += read_final_values(
        admin.get_s3_access(arguments.endpoint), dataset, history, all_keys=True
    )
    violations = check_clients(dataset, history)
    report = {
        "disks_checked": bool(arguments.inventory),
        "stripe_count": len(stripes),
        "cold_bytes": sum(value.size for value in dataset.cold),
        "requests": _summarize_phases(history),
    }
    if arguments.inventory:
        checker = create_final_state_checker(
            dataset,
            history,
            _read_node_racks(arguments.cluster),
            scenario.archive.max_pieces_per_rack,
        )
        state = checker.check_disks(stripes, _read_inventories(arguments))
        violations += state.violations
        report["archived_bytes"] = state.archived_bytes
        report["archived_allocated_bytes"] = state.archived_allocated_bytes
    write_report(arguments.report, report | summarize_checks(history, violations))
    if violations:
        raise LabError(
            f"{len(violations)} promise violations, the first is "
            f"{violations[0].check}: {violations[0].detail}"
        )
    print(f"no violation in {len(history)} requests and {len(stripes)} stripes")
    return 0
