# A voter's restart between a drain and its cancellation keeps the node from counting (open)

**Found by:** an independent tester (a model), late fixes.

**How it showed:** After a restore, with exactly half of the nodes running, one of them was drained, a voter restarted,
and the drain was cancelled. S3 stayed unavailable until another node started.

**Cause:** A node [takes a new branch for another restore](holder-state-in-memory-revives-key.md), and every generation
starts one.

**Fix:** Open. That fix caused this, and stays because a revoked key that works is worse. The earlier rule, a new
registration, missed restores.

**Cost:** None.

**Tests:** tests/regression/restore/keys/test_voter_restart_before_cancel_blocks_s3.py, an expected failure.
