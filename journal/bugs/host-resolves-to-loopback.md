# A role listened only on loopback

**Found by:** a developer (a model), from the code; another reproduced it in network and mount namespaces.

**How it showed:** With each machine's own name at 127.0.1.1 in its `/etc/hosts`, every process started without an error, and
none was reachable.

**Cause:** Listeners bound the address to which their own machine resolves `host`.

**Fix:** If that is a loopback address and another process's `host` is not, all listeners, including etcd and the rack
channel, bind the wildcard address. The machine cannot know which address the others use, and its own processes use the
loopback one. A literal loopback address, `localhost` and a cluster of one machine stay on loopback.

The test then showed a second bug: without a reachable DNS server, voters with names never formed a quorum, because gRPC's
resolver asks DNS although `/etc/hosts` has the name. A voter now resolves the address of its etcd itself.

**Cost:** Such a process also listens on its machine's other networks, and logs that.

**Tests:** `tests/regression/operations/deployment/test_host_resolves_to_loopback.py`.
