"""A lower share holds within 2 s, also while the leader's main thread stalls.

Its lease thread keeps renewing the nodes' leases.
"""

import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from stripeline_lab.linux import call_libc
from support.namespace_cluster import NamespaceCluster
from support.share_change import verify_lower_share

PTRACE_SEIZE, PTRACE_INTERRUPT = 0x4206, 0x4207
STALL_S = 10


def stall_main_thread(cluster: NamespaceCluster, leader: str) -> None:
    thread_id = cluster.get_process(leader)["pid"]
    tracer = ThreadPoolExecutor(1)
    for request in (PTRACE_SEIZE, PTRACE_INTERRUPT):
        tracer.submit(call_libc, "ptrace", request, thread_id, None, None).result()
    tracer.submit(time.sleep, STALL_S)
    tracer.shutdown(wait=False)  # The kernel resumes the tracee when the tracing thread exits.


def test_lower_share_holds_during_leader_stall(
    start_namespace_cluster: Callable[..., NamespaceCluster]
) -> None:
    verify_lower_share(start_namespace_cluster, 0.05, stall_main_thread)
