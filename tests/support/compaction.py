"""Deletes objects, and waits for compaction."""

import random

from support.cluster import DEFAULT_TIMEOUT_S, Cluster, wait_until
from support.s3 import delete_objects
from support.status_page import fetch_metrics, get_leader
from support.storage import wait_until_settled


def get_metric(cluster: Cluster, process_name: str, series: str) -> float:
    """Returns the value of stripeline_<series>, or 0 if the process has not exported it."""
    prefix = f"stripeline_{series} "
    lines = fetch_metrics(cluster, process_name).splitlines()
    return sum(float(line.removeprefix(prefix)) for line in lines if line.startswith(prefix))


def get_rewritten_bytes(cluster: Cluster) -> float:
    return get_metric(cluster, get_leader(cluster), "compaction_rewritten_bytes_total")


def count_slot_reuses(cluster: Cluster) -> float:
    series = 'repair_steps_total{result="done",step="reuse_slots"}'
    return get_metric(cluster, get_leader(cluster), series)


def delete_sample(
    cluster: Cluster, bucket: str, objects: dict[str, bytes], fraction: float
) -> dict[str, bytes]:
    """Deletes a random fraction of `objects`, removes them from it and returns them."""
    keys = random.Random(len(objects)).sample(sorted(objects), int(fraction * len(objects)))
    deleted = {key: objects.pop(key) for key in keys}
    delete_objects(cluster.create_s3_client(), bucket, keys)
    return deleted


def wait_for_compaction(
    cluster: Cluster, timeout_s: float = DEFAULT_TIMEOUT_S, waits_for_deletes: bool = True
) -> None:
    """Waits for a whole pass that finds nothing to do, and for the deletion of the old files."""
    leader = get_leader(cluster)

    def run_idle_pass() -> bool:
        rewritten_bytes = get_rewritten_bytes(cluster)
        expected_count = get_metric(cluster, leader, "compaction_passes_total") + 2
        wait_until(
            lambda: get_metric(cluster, leader, "compaction_passes_total") >= expected_count,
            "a pass of compaction",
            timeout_s,
        )
        stripes = cluster.run_json("stripe", "list", "--with-deleted")["stripes"]
        is_replicating = any(stripe["compacting"] for stripe in stripes)
        return get_rewritten_bytes(cluster) == rewritten_bytes and not is_replicating

    wait_until(run_idle_pass, "the end of compaction", timeout_s)
    if waits_for_deletes:
        wait_until_settled(cluster)
