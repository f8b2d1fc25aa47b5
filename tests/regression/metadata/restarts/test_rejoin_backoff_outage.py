"""After a partial partition has healed, service survives the loss of one voter.

meta1 and meta2 cannot reach meta3 and meta4 for a while. Meanwhile one etcd process dies, which
starts a new generation.
"""

import os
import signal
import time
from collections.abc import Callable
from pathlib import Path

from support.availability import AvailabilityProbe, verify_availability
from support.metalog_cluster import VOTERS
from support.namespace_cluster import NamespaceCluster

PARTITION_DURATION_S = 42
HEALED_DURATION_S = 5


def test_service_continues(start_namespace_cluster: Callable[..., NamespaceCluster]) -> None:
    cluster = start_namespace_cluster()
    cluster.partition_network(VOTERS[1:3], VOTERS[3:])
    pid = cluster.get_process("meta4")["pid"]
    os.kill(int(Path(f"/proc/{pid}/task/{pid}/children").read_text()), signal.SIGKILL)
    time.sleep(PARTITION_DURATION_S)
    cluster.heal_network()
    time.sleep(HEALED_DURATION_S)

    with AvailabilityProbe(cluster) as probe:
        voters = cluster.run_json("metadata", "status")["voters"]
        cluster.stop(max(voter["name"] for voter in voters if voter["state"] == "member"))
        verify_availability(probe, max_outage_s=15, duration_s=20)
