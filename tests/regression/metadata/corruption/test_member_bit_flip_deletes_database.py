"""A voter keeps its intact database if one bit of the database's name changes in MEMBER."""

from collections.abc import Callable

from support.cluster import Cluster
from support.processes import try_start
from support.voter_database import get_database_directory

VOTER = "meta4"


def test_voter_keeps_database(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster()
    cluster.stop(VOTER)
    database_directory = get_database_directory(cluster, VOTER)
    path = cluster.directory / VOTER / "MEMBER"
    contents = bytearray(path.read_bytes())
    contents[contents.index(b"database-") + 20] ^= 1
    path.write_bytes(contents)
    try_start(cluster, VOTER)
    assert database_directory.exists()
