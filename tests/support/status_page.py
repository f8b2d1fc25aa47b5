"""Reads an archiver's status page and any process's metrics."""

import base64
import ssl
import tomllib
import urllib.request

from support.cluster import Cluster


def get_port(cluster: Cluster, name: str, offset: int) -> int:
    return int(cluster.get_process(name)["port"]) + offset


def get_password(cluster: Cluster) -> str:
    credentials = tomllib.loads((cluster.directory / "credentials.toml").read_text())
    return str(credentials["status_page_password"])


def fetch_text(cluster: Cluster, url: str, password: str | None = None, method: str = "GET") -> str:
    context = ssl.create_default_context(cafile=cluster.directory / "certs/ca.crt")
    opener = urllib.request.build_opener(
        urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
    )
    request = urllib.request.Request(url, method=method)
    if password is not None:
        token = base64.b64encode(f"admin:{password}".encode()).decode()
        request.add_header("Authorization", f"Basic {token}")
    with opener.open(request, timeout=60) as response:
        return str(response.read().decode())


def get_leader(cluster: Cluster) -> str:
    return str(cluster.run_json("archive", "status")["leader"])


def fetch_page(cluster: Cluster, name: str) -> str:
    url = f"https://{cluster.host}:{get_port(cluster, name, 1)}/"
    return fetch_text(cluster, url, get_password(cluster))


def fetch_metrics(cluster: Cluster, name: str) -> str:
    return fetch_text(cluster, f"http://{cluster.host}:{get_port(cluster, name, 3)}/metrics")
