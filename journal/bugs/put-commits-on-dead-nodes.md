# A PUT committed a block whose holders were all dead

- **Found by:** an independent tester (a model), core.
- **Symptom:** The three holders of a slow PUT's first block died one at a time. The PUT got 200, replaced the old
  version, and was unreadable.
- **Cause:** A commit checked the holder's record but not its heartbeats, and repair does not cover uncommitted copies.
- **Fix:** `CheckHolderIsServing` refuses the commit of an object, part or append on a silent node or a failed, stalled
  or absent disk. A new writer answers Unavailable, which clients retry, until the holder reports or has been silent for
  3 s. The gateway's `OpenWrite` rewrites such blocks from a surviving replica, every second and after a refusal.
- **Cost:** After a writer change, PUTs wait for a heartbeat, or 3 s if a holder is dead. A gateway of an earlier
  release answers a refused dedicated block with 503. Unmeasured.
- **Tests:** `tests/regression/s3/writes/test_put_commits_on_dead_nodes.py`, `src/metadata/copy_holder_test.cc`.
