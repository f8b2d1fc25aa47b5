# Decodes keep reading slow holders

**Found by:** an independent tester (a model), repair.

**How it showed:** With two holders at 20 kB/s, 14 of 19 stripes were still degraded after 200 s.

**Cause:** A timeout suspected all ten senders equally, so the next choice was random, and each stripe searched on its own. Also, by
reading: each change of rates restarted the timeout, and a transfer that needed a slow holder could never finish within it.

**Fix:** A failed task reports how long each flow had bytes in flight or was waited for, which identifies all slow flows of a chain
at once. The archiver shares these among all repairs for ten minutes. Repair's timeout is no longer restarted, and grows fourfold
for each retry that still needs a slow sender.

**Failed attempt:** Sharing alone left a second timeout for the stripes that were planned again just before the others reported.
A running transfer is now cancelled once one of its senders is found to be slow.

**Cost:** The first timeout, of at least 30 s, remains: in the tester's case 20 stripes were repaired in about 40 s. Two fields in a
failed task's response; with older nodes the choice stays random.

**Tests:** `tests/regression/repair/rebuild/test_timeout_keeps_slow_source.py`, `src/archival/slow_flows_test.cc`,
`src/repair/source_selection_test.cc`. The cumulative timeout has no test of its own.
