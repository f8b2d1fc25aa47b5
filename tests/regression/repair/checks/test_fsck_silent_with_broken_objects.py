"""`fsck` prints its progress or its report soon, also when many objects are unreadable.

`fsck` runs on a machine with a slow uplink, on which a lookup takes as long as between machines.
"""

from collections.abc import Callable

from stripeline_lab.linux import run_command
from support.archival import BUCKET
from support.monitoring import list_names, wait_for_node_state
from support.namespace_cluster import NamespaceCluster
from support.processes import run_with_timeout
from support.raw_s3 import RawS3Client

OBJECT_COUNT = 3000
MAX_SILENCE_S = 20
# OBJECT_COUNT lookups need a minute at this rate.
THROTTLE_COMMAND = "tc qdisc add dev eth0 root tbf rate 80kbit burst 16kb limit 1mb"


def test_fsck_is_not_silent(start_namespace_cluster: Callable[..., NamespaceCluster]) -> None:
    cluster = start_namespace_cluster()
    puts = [("PUT", f"/{BUCKET}/{index}", bytes(100)) for index in range(OBJECT_COUNT)]
    assert {response.status_code for response in RawS3Client(cluster).send_requests(puts)} == {200}
    nodes = list_names(cluster, "node")
    cluster.stop(*nodes)
    wait_for_node_state(cluster, "down", *nodes)
    with cluster.enter_machine(nodes[0]):
        run_command(THROTTLE_COMMAND.split())
        result = run_with_timeout(cluster, "fsck", timeout_s=MAX_SILENCE_S)
    assert result.stdout or result.stderr
