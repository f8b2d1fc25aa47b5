"""The archiver's status page in headless Chromium, and its metrics.

Set STRIPELINE_SCREENSHOT to a path to keep a picture of the page.
"""

import base64
import hashlib
import json
import os
import re
import subprocess
import urllib.error
from html import escape
from pathlib import Path

import pytest

from support.archival import (
    BLOCK_SIZE,
    BUCKET,
    create_slow_topology,
    start_job,
    upload_blocks,
    wait_for_stripes_in_flight,
)
from support.cluster import Cluster, wait_until
from support.objects import verify_objects
from support.status_page import fetch_page, fetch_text, get_leader, get_password, get_port

MARKUP_PREFIX = '<b id="injected">&'


def run_chromium(cluster: Cluster, name: str, action: str, url: str | None = None) -> str:
    """Opens `url` or the page of archiver `name`, trusting only that archiver's key."""
    certificate = cluster.directory / f"certs/{name}.crt"
    pem = subprocess.check_output(["openssl", "x509", "-in", certificate, "-pubkey", "-noout"])
    key_hash = hashlib.sha256(base64.b64decode(b"".join(pem.splitlines()[1:-1]))).digest()
    command = [
        "chromium",
        "--headless",
        "--no-sandbox",
        "--no-proxy-server",
        "--disable-background-networking",
        f"--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE {cluster.host}",
        f"--user-data-dir={cluster.directory / 'chromium'}",
        f"--ignore-certificate-errors-spki-list={base64.b64encode(key_hash).decode()}",
        "--window-size=1180,1250",
        action,
        url
        or f"https://admin:{get_password(cluster)}@{cluster.host}:{get_port(cluster, name, 1)}/",
    ]
    return subprocess.run(command, capture_output=True, text=True, timeout=120, check=True).stdout


@pytest.fixture(scope="module")
def cluster(create_module_cluster) -> Cluster:
    cluster: Cluster = create_module_cluster(pack_objects=False, **create_slow_topology(20e3))
    objects = upload_blocks(cluster, [BLOCK_SIZE] * 500, prefix=MARKUP_PREFIX)
    url = f"https://{cluster.host}:{get_port(cluster, get_leader(cluster), 1)}/"

    def is_read_latency_shown() -> bool:
        verify_objects(cluster.create_s3_client(), BUCKET, dict(list(objects.items())[:20]))
        return "no reads" not in fetch_text(cluster, url, get_password(cluster))

    wait_until(is_read_latency_shown, "a read latency on the page")
    start_job(cluster, "--bucket", BUCKET, "--prefix", MARKUP_PREFIX)
    wait_for_stripes_in_flight(cluster)
    return cluster


def test_browser_shows_the_job_the_uplinks_and_a_stripe(cluster, tmp_path: Path) -> None:
    document = run_chromium(cluster, get_leader(cluster), "--dump-dom")
    assert '<span id="state">running</span>' in document
    assert "of 62.5 MiB" in document
    assert re.search(r'id="read-p99">\d+ ms', document)
    assert document.count('class="uplink"') == 12
    assert document.count('class="rack"') >= 4 and document.count('class="flow"') >= 2
    assert escape(MARKUP_PREFIX, quote=False) in document and "<b " not in document

    screenshot = Path(os.environ.get("STRIPELINE_SCREENSHOT", tmp_path / "page.png"))
    run_chromium(cluster, get_leader(cluster), f"--screenshot={screenshot}")
    assert screenshot.read_bytes().startswith(b"\x89PNG")


def test_page_needs_the_password_and_is_read_only(cluster) -> None:
    url = f"https://{cluster.host}:{get_port(cluster, get_leader(cluster), 1)}/"
    for password in (None, "", "wrong"):
        with pytest.raises(urllib.error.HTTPError, match="401"):
            fetch_text(cluster, url, password)
    with pytest.raises(urllib.error.HTTPError, match="405"):
        fetch_text(cluster, url, get_password(cluster), method="POST")


def test_standby_names_the_leader(cluster) -> None:
    leader = get_leader(cluster)
    (standby,) = {"archiver0", "archiver1"} - {leader}
    link = f'<a href="https://{cluster.host}:{get_port(cluster, leader, 1)}/">{leader}</a>'
    assert f"The leader is {link}" in fetch_page(cluster, standby)


def test_page_fits_a_phone_screen(cluster, tmp_path: Path) -> None:
    """Headless Chromium has a minimum window width, so a frame stands for the screen."""
    page = escape(fetch_page(cluster, get_leader(cluster)))
    measure = "document.title = this.contentDocument.documentElement.scrollWidth"
    path = tmp_path / "phone.html"
    path.write_text(
        f'<iframe width="390" height="4000" srcdoc="{page}" onload="{measure}"></iframe>'
    )
    document = run_chromium(cluster, get_leader(cluster), "--dump-dom", path.as_uri())
    assert "<title>390</title>" in document


def test_alert_rules_and_dashboard_use_only_exported_metrics(cluster) -> None:
    targets = json.loads((cluster.directory / "prometheus-targets.json").read_text())
    assert {target["labels"]["instance"]: target["labels"].get("rack") for target in targets} == {
        process["name"]: process["rack"] for process in cluster.list_processes()
    }
    metrics = "".join(
        fetch_text(cluster, f"http://{target['targets'][0]}/metrics") for target in targets
    )
    assert 'stripeline_archiver_job_state{state="running"} 1' in metrics
    for file_name in ("alerts.yml", "grafana-dashboard.json"):
        contents = (Path(__file__).parents[2] / "packaging" / file_name).read_text()
        names = set(re.findall(r"stripeline_\w+", contents))
        assert names and not {name for name in names if not re.search(rf"^{name}\b", metrics, re.M)}
