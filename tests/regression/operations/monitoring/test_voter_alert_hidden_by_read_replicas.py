"""StripelineMetadataVoterMissing fires for two dead voters, also beside two read replicas."""

import re
from collections.abc import Callable

from support.archival import upload_blocks
from support.cluster import REPOSITORY_DIRECTORY, Cluster, wait_until
from support.metalog_cluster import VOTERS
from support.monitoring import find_metric, list_names, wait_for_writer
from support.polling import poll_until
from support.status_page import fetch_metrics

AGGREGATIONS: dict[str, Callable[[list[float]], float]] = {
    "max": max,
    "min": min,
    "sum": sum,
    "count": len,
}


def evaluate_term(term: str, metrics: str) -> bool:
    """Evaluates, for one group, `max|min|sum|count by (group) (METRIC{LABELS}) < NUMBER`."""
    pattern = r"(max|min|sum|count) by \(group\) \((\w+)(\{.*\})?\) < (\d+)"
    match = re.fullmatch(pattern, term.strip())
    assert match, f"unsupported {term=}"
    labels = re.escape(match[3]) if match[3] else r"(?:\{.*\})?"
    samples = list(map(float, re.findall(rf"^{match[2]}{labels} (\S+)$", metrics, re.MULTILINE)))
    return bool(samples) and AGGREGATIONS[match[1]](samples) < int(match[4])


def test_alert_fires_for_dead_voters(start_cluster: Callable[..., Cluster]) -> None:
    rules = (REPOSITORY_DIRECTORY / "packaging/alerts.yml").read_text()
    (expression,) = re.findall(r"alert: StripelineMetadataVoterMissing\s+expr: (.+)", rules)
    cluster = start_cluster(read_replica_count=2)
    dead_voters = sorted(set(VOTERS) - {wait_for_writer(cluster)})[:2]
    names = [name for name in list_names(cluster, "meta") if name not in dead_voters]

    def is_alert_active() -> bool:
        metrics = "".join(fetch_metrics(cluster, name) for name in names)
        return any(evaluate_term(term, metrics) for term in expression.split(" or "))

    wait_until(
        lambda: find_metric(cluster, wait_for_writer(cluster), "metadata_members") == 5,
        "five members",
    )
    cluster.stop(*dead_voters)
    upload_blocks(cluster, [1000] * 10)
    assert poll_until(is_alert_active, 20)
    assert not poll_until(lambda: not is_alert_active(), 5)
