"""`maintenance start` and `disk replace` keep their checks during a change of the metadata writer.

Two of four nodes are dead, so a third must not enter maintenance. The fourth serves from its disk.
"""

from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from support.archival import upload_blocks
from support.cluster import Cluster
from support.monitoring import wait_for_node_state, wait_for_writer

COMMANDS = [("maintenance", "start", "r2n0", "--for", "2h"), ("disk", "replace", "r3n0")]


def test_unsafe_commands_are_refused_during_failover(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(rack_count=4, settings='[maintenance]\nrepair_delay = "10min"')
    upload_blocks(cluster, [100_000] * 40)
    cluster.stop("r0n0", "r1n0")
    wait_for_node_state(cluster, "down", "r0n0", "r1n0")
    for _ in range(3):
        writer = wait_for_writer(cluster)
        cluster.stop(writer)
        with ThreadPoolExecutor(len(COMMANDS)) as pool:
            results = list(pool.map(lambda command: cluster.run(*command, check=False), COMMANDS))
        assert [result.stdout for result in results if result.returncode == 0] == []
        cluster.start(writer)
        wait_for_node_state(cluster, "up", "r2n0", "r3n0")
