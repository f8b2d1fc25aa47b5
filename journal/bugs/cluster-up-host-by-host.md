# `cluster up --host` failed host by host

**Found by:** an independent tester (a model), restore and deployment.

**How it showed:** On each of five hosts it timed out without a quorum, and killed its processes.

**Cause:** It waited for health that needs the other hosts.

**Fix:** If a voter of another host does not answer after 5 s, running processes suffice, and a note says so. A timeout
no longer kills the processes, which also lets restored voters wait for `force-recover`.

**Cost:** With a dead voter elsewhere, the command can return before its processes are healthy.

**Tests:** `tests/regression/operations/deployment/test_cluster_up_host_by_host.py`.
