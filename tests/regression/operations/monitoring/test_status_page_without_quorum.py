"""With three voters killed during a job, the status page shows what still runs and what stopped."""

import functools
import re
from collections.abc import Callable

import pytest

from support.archival import BLOCK_SIZE, create_slow_topology, start_job, upload_blocks
from support.cluster import Cluster, wait_until
from support.job_progress import poll_job_status
from support.metalog_cluster import VOTERS
from support.polling import poll_until
from support.status_page import fetch_page


def fetch_element_text(cluster: Cluster, archiver: str, element_id: str) -> str:
    match = re.search(rf'id="{element_id}"[^>]*>([^<]*)<', fetch_page(cluster, archiver))
    return match[1] if match else ""


@pytest.fixture(scope="module")
def fetch_element(create_module_cluster: Callable[..., Cluster]) -> Callable[[str], str]:
    """Returns a function that reads an element of the page of the archiver that led the job."""
    cluster = create_module_cluster(rack_count=4, pack_objects=False, **create_slow_topology(50e3))
    upload_blocks(cluster, [BLOCK_SIZE] * 300)
    start_job(cluster)
    leader = poll_job_status(cluster, lambda status: status["rate_bytes_s"])["leader"]
    cluster.stop(*VOTERS[:3])
    wait_until(lambda: 'id="alarm"' in fetch_page(cluster, leader), "the metadata alarm")
    return functools.partial(fetch_element_text, cluster, leader)


def test_only_killed_voters_are_down(fetch_element: Callable[[str], str]) -> None:
    def list_down_processes() -> list[str]:
        text = f"{fetch_element('metadata')};{fetch_element('archivers')}"
        return re.findall(r"\w+", " ".join(re.findall(r"down: ([^;]*)", text)))

    assert poll_until(lambda: list_down_processes() == list(VOTERS[:3]), 5)


def test_stopped_job_shows_no_progress(fetch_element: Callable[[str], str]) -> None:
    def shows_progress() -> bool:
        return any(re.match("[1-9]", fetch_element(name)) for name in ("rate", "in-flight"))

    assert poll_until(lambda: not shows_progress(), 20)
