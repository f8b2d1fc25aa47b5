"""A corrupt piece during a rack outage does not make repair exceed max_pieces_per_rack."""

from collections import Counter
from collections.abc import Callable

from support.archival import run_job, upload_blocks
from support.cluster import Cluster, wait_until
from support.monitoring import list_names
from support.storage import flip_byte, get_space, list_stripes, run_fsck, wait_until_settled


def test_damaged_piece_does_not_raise_rack_limit(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(
        rack_count=7,
        nodes_per_rack=4,
        pack_objects=False,
        settings='[archive]\nmax_pieces_per_rack = 2\n[maintenance]\nrepair_delay = "2s"',
    )
    upload_blocks(cluster, [20_000] * 10)
    run_job(cluster)
    wait_until_settled(cluster)
    pieces = list_stripes(cluster)[0]["pieces"]
    rack = pieces[0]["rack"]

    def count_pieces() -> Counter[str]:
        return Counter(piece["rack"] for piece in list_stripes(cluster)[0]["pieces"])

    cluster.stop(*[f"{rack}n{index}" for index in range(4)])
    archivers = list_names(cluster, "archiver")
    wait_until(
        lambda: any("cannot repair stripe" in cluster.read_log(name) for name in archivers),
        "repair finds no rack with room",
    )
    flip_byte(next(piece for piece in pieces[9::-1] if piece["rack"] != rack)["file"], 100)
    run_fsck(cluster)
    wait_until(
        lambda: count_pieces()[rack] < 2 or not get_space(cluster)["damaged_copy_count"],
        "a piece takes the damaged one's slot",
    )
    cluster.start()
    wait_until(lambda: not get_space(cluster)["damaged_copy_count"], "repair ends")
    assert set(count_pieces().values()) == {2}
