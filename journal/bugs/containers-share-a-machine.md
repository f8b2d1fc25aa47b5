# Nodes in containers of one machine are not refused

**Found by:** a review of the documents.

**How it showed:** Two nodes in separate network namespaces start without `test_stand_in`.

**Cause:** The machine lock is an abstract socket, which belongs to one network namespace.

**Fix:** A role also locks a byte of `/proc/self/ns/user` and `/proc/self/ns/time`, which are the same inodes in every
container that shares that namespace. It exits if a process of its cluster and role in another PID namespace has such a lock.

Comparing boot IDs was rejected: it needs a protocol for nodes and another for voters, and a liveness decision. Bare network
namespaces remain accepted, because the lab and the partition tests emulate machines with them. The earlier expected failure
used those, and its replacement uses containers. Virtual machines, and containers with both namespaces of their own, are
still not detected. No container runtime was tried, only `unshare`.

**Cost:** A cluster with such containers must set `test_stand_in` before it is upgraded.

**Tests:** `tests/regression/operations/deployment/test_containers_share_a_machine.py`.

**Still open:** Network namespaces within one PID namespace, which the lab uses as machines, and containers that share neither
lock. `test_second_node_in_a_network_namespace_is_refused` is an expected failure.
