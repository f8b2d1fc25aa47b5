"""Reads the health, metrics and status of processes that may be down."""

import re
from collections.abc import Sequence

from support.cluster import Cluster, wait_until
from support.metalog_cluster import VOTERS
from support.raw_http import Response, send_to_address
from support.s3 import METRICS_PORT_OFFSET


def get_address(cluster: Cluster, name: str, port_offset: int = 0) -> tuple[str, int]:
    process = cluster.get_process(name)
    return process["host"], process["port"] + port_offset


def fetch_monitoring_page(
    cluster: Cluster, name: str, path: str, timeout_s: float = 10
) -> Response:
    address = get_address(cluster, name, METRICS_PORT_OFFSET)
    return send_to_address(address, f"GET {path} HTTP/1.0\r\n\r\n".encode(), timeout_s)


def is_healthy(cluster: Cluster, name: str) -> bool:
    return fetch_monitoring_page(cluster, name, "/health").status_code == 200


def wait_until_healthy(cluster: Cluster, *names: str) -> None:
    wait_until(lambda: all(is_healthy(cluster, name) for name in names), f"{names} are healthy")


def find_metric(cluster: Cluster, name: str, series_pattern: str) -> float | None:
    """Returns the first series that matches stripeline_<series_pattern>, if `name` answers."""
    page = fetch_monitoring_page(cluster, name, "/metrics").body.decode()
    match = re.search(rf"^stripeline_{series_pattern} (\S+)", page, re.MULTILINE)
    return float(match[1]) if match else None


def wait_for_writer(cluster: Cluster, names: Sequence[str] = VOTERS) -> str:
    """Waits until one of the voters `names` is the metadata writer, and returns it."""

    def list_writers() -> list[str]:
        return [name for name in names if find_metric(cluster, name, "metadata_is_writer")]

    return wait_until(list_writers, f"a writer among {names}")[0]


def list_names(cluster: Cluster, role: str | None = None) -> list[str]:
    return [process["name"] for process in cluster.list_processes(role)]


def list_nodes_without_lease(cluster: Cluster) -> list[str]:
    nodes = list_names(cluster, "node")
    return [name for name in nodes if not find_metric(cluster, name, r"\w*lease_held\S*")]


def wait_for_leases(cluster: Cluster) -> None:
    wait_until(lambda: not list_nodes_without_lease(cluster), "every node holds a lease")


def get_status_line(cluster: Cluster, title: str) -> str:
    """Returns the text after `title` in the output of `status`, or an empty string."""
    lines = cluster.run("status", check=False).stdout.splitlines()
    return next((line.removeprefix(title).strip() for line in lines if line.startswith(title)), "")


def wait_for_node_state(cluster: Cluster, state: str, *names: str) -> None:
    def has_state() -> bool:
        nodes = cluster.run_json("status")["nodes"]
        return set(names) <= {node["name"] for node in nodes if node["state"] == state}

    wait_until(has_state, f"{names} have state={state}")
