"""After `max_pieces_per_rack` is lowered, a stripe takes back the pieces that it needs."""

from collections import Counter
from collections.abc import Callable
from pathlib import Path
from typing import Any

from support.archival import run_job, upload_blocks
from support.cluster import Cluster, wait_until
from support.storage import get_space, list_stripes, run_fsck, wait_until_settled

SETTINGS = "[archive]\nmax_pieces_per_rack = {}\n[maintenance]\nrebalance_threshold = 0"
TOPOLOGY: dict[str, Any] = {"nodes_per_rack": 4, "pack_objects": False}


def test_returned_pieces_are_adopted(start_cluster: Callable[..., Cluster], tmp_path: Path) -> None:
    cluster = start_cluster(rack_count=4, settings=SETTINGS.format(4), **TOPOLOGY)
    upload_blocks(cluster, [20_000] * 10)
    run_job(cluster)
    wait_until_settled(cluster)
    cluster.initialize(rack_count=7, settings=SETTINGS.format(2), **TOPOLOGY)
    cluster.stop("archiver0", "archiver1")
    rack_counts: Counter[str] = Counter()
    hidden_files = []
    for piece in list_stripes(cluster)[0]["pieces"]:
        rack_counts[piece["rack"]] += 1
        if rack_counts[piece["rack"]] > 2:
            hidden_files.append(Path(piece["file"]))
    for path in hidden_files:
        path.rename(tmp_path / path.name)
    run_fsck(cluster)
    assert get_space(cluster)["damaged_copy_count"] == 6
    for path in hidden_files:
        (tmp_path / path.name).rename(path)

    cluster.start()

    wait_until(lambda: get_space(cluster)["damaged_copy_count"] == 0, "the repair", 60)
