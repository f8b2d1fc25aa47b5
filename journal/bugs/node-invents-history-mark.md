# One node's certificate froze deletes

**Found by:** an independent tester (a model), access.

**Symptom:** A request with an invented history mark froze deletes in the whole cluster. By reading, it could also keep
four voters from resuming.

**Cause:** `meta` believed any mark.

**Fix:** `meta` signs each node's marks with a secret that it stores at that node's registration, and ignores a mark
with another signature. Metadata from before that registration has no secret and believes any mark, so a rollback is
still noticed. Requiring two witnesses was rejected, since one node may be the only one.

**Cost:** Two HMACs for each request of a node; unmeasured. A node that has not registered since the upgrade is still
believed. If metadata goes back to before a node's secret, the node registers there, and a later snapshot then replaces
that metadata, this node is no witness of the second change.

**Tests:** `tests/regression/node/privileges/test_node_invents_history_mark.py`.
