"""Compaction erases deleted bytes also on a node whose disk is slow."""

from collections.abc import Callable

from support.archival import BUCKET, upload_blocks
from support.cluster import Cluster, run_stripeline
from support.compaction import delete_sample
from support.objects import verify_objects
from support.polling import poll_until
from support.storage import list_piece_files


def test_slow_node_is_compacted(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(
        rack_count=6,
        nodes_per_rack=3,
        settings='[maintenance]\ncompaction_interval = "1s"\nmax_deleted_age = "2s"',
        node_settings="disk_access_ms = 8\ndisk_mbyte_s = 200",
    )
    objects = upload_blocks(cluster, [80_000] * 100)
    upload_blocks(cluster, [80_000] * 10, prefix="filler-")  # Seals the open block.
    cluster.stop()
    path = cluster.directory / "topology.toml"
    path.write_text(path.read_text().replace("disk_mbyte_s = 200", "disk_mbyte_s = 50", 1))
    run_stripeline("init", "--topology", path, "--dir", cluster.directory)
    cluster.start()
    deleted = delete_sample(cluster, BUCKET, objects, 0.4)

    def is_erased() -> bool:
        try:
            contents = b"".join(path.read_bytes() for path in list_piece_files(cluster))
        except FileNotFoundError:
            return False
        return not any(body[:16] in contents for body in deleted.values())

    assert poll_until(is_erased, 60)
    verify_objects(cluster.create_s3_client(), BUCKET, objects)
