# A name whose preferred address was stale was neither served nor reached

**Found by:** an independent tester (a model), operator's tools.

**Symptom:** with a valid A record and an unassigned AAAA record, a process exited with "Cannot assign requested address", and
clients did not reach one that was already listening.

**Cause:** listeners always bound the first address, and `Connect` gave it the whole timeout.

**Fix:** `SelectListenEndpoints` omits a first address that the machine lacks if it has another one that is not a loopback address.
A voter's connection to its etcd and a node's UDP socket use the same choice. `Connect` gives each of several addresses 100 ms, and
then the first one the remaining timeout if it has not answered. An IP address, or a name with one address, is handled as before.

**Cost:** by design, each connection takes 100 ms more per address that does not answer within 100 ms; unmeasured. A new cluster of
five voters with such a name started in about 8 s, against 1.4 s without the stale address, most of it in etcd. Read notices
(UDP) sent to the stale address are lost.

**Test:** `tests/regression/operations/deployment/test_stale_address_blocks_host.py`.
