# A PUT failed when it had to rewrite many blocks

**Found by:** A developer (a model), by reading, and separately an independent tester (a model), clients, with a PUT of
4,096 blocks and the loss of one of six nodes.

**Symptom:** A PUT of 3,500 blocks on four nodes failed after one node died: "the operation's copy list has size 16385".

**Cause:** A write may list 16,384 copies, and the copies of replaced blocks stayed listed until its end.

**Fix:** The gateway drops the copies that it no longer needs, which `meta` tombstones. No block is rewritten while a commit
is in progress, because that commit names the old copies.

**Cost:** A new field of `OpenWriteRequest`, which earlier metas ignore, and one background transaction for each replaced
block. Time is unmeasured.

**Test:** `tests/regression/s3/writes/test_open_write_faults.py`.

**Refuted beside it:** A node that closes a slow PUT's idle copy only makes the PUT continue in a new block; a PUT survived a
dozen rounds of evictions. The `Unavailable` of a group commit after a failover is retried by the metadata client: all 1,745
PUTs through three failovers, each with a node's death, got 200, the slowest after 4.8 s.
