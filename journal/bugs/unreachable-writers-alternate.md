# Two unreachable voters handed the writer's role to each other

**Found by:** an independent tester (a model), core.

**How it showed:** With the RPC ports of two voters blocked and their etcd ports open, writes stopped for up to 29 s or more.

**Cause:** Only the last writer ranked last in the election, and by 50 ms, while members notice a head change up to 400 ms late.

**Fix:** For 20 s after it has resigned for lack of acknowledgements, a voter waits 1.5 s longer before it takes over.

**Cost:** If only such a voter can take over, the election takes 1.5 s longer. Each unreachable voter can still win once, and
holds the role for the 3 s of the writer's timeout. A shorter timeout would depose writers on busy machines, and was not tried.

**Tests:** `test_each_unreachable_voter_stalls_at_most_once` in `tests/regression/metadata/partitions/test_unreachable_writer.py`; `test_several_unreachable_voters_cause_one_pause` is the expected failure.
